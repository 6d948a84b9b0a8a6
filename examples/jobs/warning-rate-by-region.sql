-- Where is the share of phones warned highest?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.9)
  region,
  COUNT(*) AS check_ins,
  COUNTIF(warnings_seen > 0) AS warned
FROM check_ins
GROUP BY region
