SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 8, delta = 1e-3, threshold = 10)
  COUNTIF(warnings_seen > 0) / COUNT(*) AS warned
FROM check_ins
