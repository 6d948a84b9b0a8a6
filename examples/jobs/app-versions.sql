-- Which releases of the app are still in use?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 0.15)
  platform, app_version,
  COUNT(*) AS uploads
FROM check_ins
GROUP BY platform, app_version
