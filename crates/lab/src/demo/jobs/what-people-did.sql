SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 4, delta = 1e-6, noise = 'worst case', threshold = 10, days = 2)
  model_version,
  COUNT(*) AS warnings,
  COUNTIF(action = 'trusted') / COUNT(*) AS overruled
FROM warnings
GROUP BY model_version
