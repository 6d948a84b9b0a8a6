SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 8, delta = 1e-3, threshold = 10)
  COUNTIF(warned = 'no') / COUNT(*) AS missed
FROM scam_reports
