# N6: a company's certificate that named any IP address stopped uploads

Found by the independent review of `998b8ca`.

**How it showed.** A renewal added a load balancer's address to the company's certificate. The relay and the `tally` command were then shown it, and refused it.

**Cause.** A client that dials an address sends no name, and the server took the first certificate that named any address to be for it.

**Fix.** A certificate in a configuration can be marked `for_addresses`, and `tally init` marks the deployment's. Such a client is taken to have dialled the first address that it names, which is the topology's. The connection's local address would not do, since behind a port forward it is not the one that was dialled.

**Test.** `a_client_that_dials_an_address_gets_the_deployments_certificate_whatever_the_companys_names` in `serving`.

**Cost.** Certificates have one more setting. A configuration with no mark behaves as before.

## The attempt to break it
By reading only. A company's certificate that names the topology's own address is still shown to the relay and the command. That is how a company has its certificate used at that address, and `docs/company.md` now says that they must trust it first.
