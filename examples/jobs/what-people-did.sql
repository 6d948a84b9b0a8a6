-- What do people do after a warning? If many trust the link, the model may be wrong.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.6, releases = '1d 3/4, 1w 1/4')
  model_version,
  COUNTIF(action = 'trusted', contribution_bounds_per_group => (0, 3)) AS trusted,
  COUNTIF(action IN ('blocked', 'reported'), contribution_bounds_per_group => (0, 3)) AS heeded
FROM warnings
WHERE action <> 'none'
GROUP BY model_version
