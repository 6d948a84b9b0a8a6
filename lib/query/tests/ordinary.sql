SELECT WITH DIFFERENTIAL_PRIVACY platform, app_version, COUNT(*) AS uploads FROM check_ins GROUP BY platform, app_version
SELECT WITH DIFFERENTIAL_PRIVACY model_version, PERCENTILE_CONT(confidence, 0.5) AS median, PERCENTILE_CONT(confidence, 0.1) AS least_sure FROM warnings GROUP BY model_version
SELECT WITH DIFFERENTIAL_PRIVACY platform, COUNT(*) AS warnings, COUNTIF(action IN ('blocked', 'reported')) AS heeded FROM warnings WHERE link_category = 'download' GROUP BY platform
SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (releases = '1w') region, COUNT(*) AS warnings FROM warnings WHERE sender = 'contact' AND score >= 8 GROUP BY region
SELECT WITH DIFFERENTIAL_PRIVACY model_version, COUNT(*) AS reports, SAFE_DIVIDE(COUNTIF(warned = 'no'), reports) AS missed FROM scam_reports GROUP BY model_version
SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (releases = '6h') model_version, platform, COUNT(*) AS uploads FROM check_ins GROUP BY model_version, platform
SELECT WITH DIFFERENTIAL_PRIVACY model_version, COUNT(*) AS warnings FROM warnings WHERE link_category = 'internal' GROUP BY model_version
SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (releases = '6h, 1d') model_version, region, COUNT(*) AS uploads FROM check_ins GROUP BY model_version, region
SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (releases = '1w') region, COUNT(*) AS reports FROM warnings WHERE action = 'reported' GROUP BY region
SELECT WITH DIFFERENTIAL_PRIVACY model_version, link_category, COUNT(*) AS warnings, COUNTIF(action = 'trusted') AS trusted FROM warnings GROUP BY model_version, link_category
SELECT WITH DIFFERENTIAL_PRIVACY language, COUNT(*) AS warnings, COUNTIF(action = 'trusted') AS trusted, COUNTIF(action IN ('blocked', 'reported')) AS heeded FROM warnings GROUP BY language
SELECT WITH DIFFERENTIAL_PRIVACY model_version, score, COUNT(*) AS warnings, COUNTIF(action = 'trusted') AS trusted FROM warnings GROUP BY model_version, score
SELECT WITH DIFFERENTIAL_PRIVACY warnings_seen, COUNT(*) AS uploads FROM check_ins WHERE warnings_seen <= 20 GROUP BY warnings_seen
SELECT WITH DIFFERENTIAL_PRIVACY region, COUNT(*) AS check_ins, COUNTIF(warnings_seen > 0) AS warned FROM check_ins GROUP BY region
SELECT WITH DIFFERENTIAL_PRIVACY model_version, COUNT(*) AS check_ins, COUNTIF(warnings_seen > 0) AS warned, warned / check_ins AS share FROM check_ins GROUP BY model_version
SELECT WITH DIFFERENTIAL_PRIVACY platform, app_version, COUNT(*) AS warnings FROM warnings GROUP BY platform, app_version
SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (releases = '1h') model_version, COUNT(*) AS warnings FROM warnings GROUP BY model_version
SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (releases = '1h') link_category, COUNT(*) AS warnings FROM warnings WHERE link_category <> 'internal' AND hours_ago <= 1 GROUP BY link_category
SELECT WITH DIFFERENTIAL_PRIVACY model_version, COUNTIF(action = 'trusted') AS trusted, COUNTIF(action IN ('blocked', 'reported')) AS heeded FROM warnings WHERE action <> 'none' GROUP BY model_version
SELECT WITH DIFFERENTIAL_PRIVACY sender, link_category, COUNT(*) AS warnings FROM warnings GROUP BY sender, link_category
