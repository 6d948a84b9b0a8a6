SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 8, noise = 'typical', delta = 1e-6, threshold = 10, renew = TRUE)
  model_version,
  COUNT(*) AS warnings,
  COUNTIF(action = 'trusted') / COUNT(*) AS overruled
FROM warnings
GROUP BY model_version
