-- Is model 4 overruled less often than model 3? One week, side by side.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.4, days = 7)
  model_version,
  COUNT(*) AS warnings,
  COUNTIF(action = 'trusted') / COUNT(*) AS overruled,
  COUNTIF(action = 'reported') / COUNT(*) AS reported
FROM warnings
WHERE model_version IN (3, 4)
GROUP BY model_version
