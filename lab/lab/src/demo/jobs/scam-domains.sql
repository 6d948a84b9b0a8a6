-- With a lower threshold, aggregators would have no room for this job in a real fleet, and would refuse others beside it.
SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 4, noise = 'typical', delta = 1e-6, threshold = 40, renew = TRUE)
  link_domain, COUNT(*) AS uploads
FROM warnings
GROUP BY link_domain
