-- Does a model warn about the app's own links? It never should.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.3)
  model_version,
  COUNT(*) AS warnings
FROM warnings
WHERE link_category = 'internal'
GROUP BY model_version
