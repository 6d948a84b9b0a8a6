-- One recent warning is common on the demo's phones, so this looks for more. examples/alerts/outbreaks.sql is for a real fleet.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 8, delta = 1e-3, threshold = 10, releases = '1h', renew = TRUE, alert = TRUE)
  region,
  COUNTIF(warnings_recent > 1) / COUNT(*) AS warned_twice
FROM check_ins
GROUP BY region
