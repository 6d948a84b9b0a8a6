-- Does a model warn about the app's own links? It never should.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.3)
  model_version,
  COUNT(*, contribution_bounds_per_group => (0, 2)) AS warnings
FROM warnings
WHERE link_category = 'internal'
GROUP BY model_version
