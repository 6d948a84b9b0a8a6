-- Is a wave of scams under way? With few cohorts, even an hour has enough phones.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.6, releases = '1h')
  model_version,
  COUNT(*) AS warnings
FROM warnings
GROUP BY model_version
