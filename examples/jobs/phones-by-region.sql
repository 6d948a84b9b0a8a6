-- How many phones check in from each region? The denominator for warnings-by-region.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.25, releases = '6h, 1d')
  model_version, region,
  COUNT(*) AS uploads
FROM check_ins
GROUP BY model_version, region
