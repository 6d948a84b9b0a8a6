-- How fast does a new model reach phones?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.15, releases = '6h')
  model_version, platform,
  COUNT(*) AS uploads
FROM check_ins
GROUP BY model_version, platform
