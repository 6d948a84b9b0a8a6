-- Do users overrule the candidate's warnings less often?
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 1)
  COUNTIF(action = 'trusted') / COUNT(*) AS overruled
FROM warnings
