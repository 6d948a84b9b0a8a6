-- Where do people report scams? Reports are rare, so a week at a time shows more regions.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.6, releases = '1w')
  region,
  COUNT(*) AS reports
FROM warnings
WHERE action = 'reported'
GROUP BY region
