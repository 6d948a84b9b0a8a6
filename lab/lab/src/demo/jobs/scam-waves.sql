-- A limit needs no baseline, which would take four days. examples/alerts/outbreaks.sql is for a real fleet.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 8, delta = 1e-3, threshold = 10, releases = '6h', renew = TRUE, alert = 'warned_twice > 25%')
  region,
  COUNTIF(warnings_recent > 1) / COUNT(*) AS warned_twice
FROM check_ins
GROUP BY region
