-- Of the scams that people report, what share had no warning?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.3, noise = 'typical')
  model_version,
  COUNT(*, contribution_bounds_per_group => (0, 2)) AS reports,
  SAFE_DIVIDE(COUNTIF(warned = 'no', contribution_bounds_per_group => (0, 2)), reports) AS missed
FROM scam_reports
GROUP BY model_version
