-- Of the scams that users report, how many had no warning? A model that warns less is overruled less, and this guards against one.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.5)
  COUNTIF(warned = 'no') / COUNT(*) AS missed
FROM scam_reports
