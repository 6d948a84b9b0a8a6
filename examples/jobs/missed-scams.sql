-- Of the scams that people report, what share had no warning?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.3)
  model_version,
  COUNT(*) AS reports,
  SAFE_DIVIDE(COUNTIF(warned = 'no'), reports) AS missed
FROM scam_reports
GROUP BY model_version
