-- On which kinds of link does each model seem to be wrong?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.3)
  model_version, link_category,
  COUNT(*) AS warnings,
  COUNTIF(action = 'trusted') AS trusted
FROM warnings
GROUP BY model_version, link_category
