-- How often does each model warn in each region, and how often do people report the message?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 3.2, noise = 'typical', threshold = 100, days = 28, releases = '6h 1/6, 1d 5/6')
  model_version, region,
  COUNT(*) AS warnings,
  COUNTIF(action = 'reported') AS reported
FROM warnings
WHERE link_category <> 'internal'
GROUP BY model_version, region
