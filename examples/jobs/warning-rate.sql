-- What share of phones see a warning?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.25)
  model_version,
  COUNT(*) AS check_ins,
  COUNTIF(warnings_seen > 0) AS warned,
  warned / check_ins AS share
FROM check_ins
GROUP BY model_version
