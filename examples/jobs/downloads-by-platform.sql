-- Do people heed warnings about downloads?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.4)
  platform,
  COUNT(*) AS warnings,
  COUNTIF(action IN ('blocked', 'reported')) AS heeded
FROM warnings
WHERE link_category = 'download'
GROUP BY platform
