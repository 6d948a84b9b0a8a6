-- Do people heed warnings about downloads?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.4)
  platform,
  COUNT(*, contribution_bounds_per_group => (0, 2)) AS warnings,
  COUNTIF(action IN ('blocked', 'reported'), contribution_bounds_per_group => (0, 2)) AS heeded
FROM warnings
WHERE link_category = 'download'
GROUP BY platform
