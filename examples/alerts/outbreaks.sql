-- Is there an outbreak? Every phone that checks in is in its region's cohort, so nearly every region appears in every hour.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 1, releases = '1h', renew = TRUE, alert = TRUE)
  region,
  COUNTIF(warnings_recent > 0) / COUNT(*) AS warned
FROM check_ins
GROUP BY region
