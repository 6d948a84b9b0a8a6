//! Every route of every role, by every method, against every kind of token. `routes.txt` says who may use each.
//!
//! The phones' own paths have no router, and take none of these tokens.

use std::{collections::BTreeMap, fs, path::Path};

use deployment::{Cluster, Node, Role, Service, read_toml};
use protocol::{Hash, service::GROUP_HEADER};
use transport::{BearerToken, Bytes, Client, Party, PlainText, RoleToken, StatusCode};
use witness_client::LogKey;

use crate::{
    running::{open, persist, to_front},
    site::{PATIENCE, Site, eventually, repository},
};

const CALLERS: [Party; 5] = [Party::Operator, Party::Ledger, Party::Aggregator, Party::Front, Party::Issuer];

struct Route {
    file: &'static str,
    ports: &'static str,
    methods: &'static str,
    path: &'static str,
    admitted: &'static str,
}

/// A deployment whose first tokens are revoked, though its servers run with files that have them.
struct Rotated {
    _cluster: Cluster,
    site: Site,
    old: RoleToken,
    revoked_publisher: String,
}

fn table() -> Vec<Route> {
    let (mut routes, mut heading) = (Vec::new(), ("", ""));
    for line in include_str!("routes.txt").lines().filter(|it| !it.is_empty() && !it.starts_with('#')) {
        match Vec::from_iter(line.split_whitespace())[..] {
            [file, ports] => heading = (file, ports),
            [methods, path, admitted] => {
                routes.push(Route { file: heading.0, ports: heading.1, methods, path, admitted })
            }
            _ => panic!("{line}"),
        }
    }
    routes
}

fn lists(list: &str, word: &str) -> bool {
    list.split(',').any(|it| it == word)
}

fn count_routes(path: &Path, counts: &mut BTreeMap<String, usize>) {
    let (name, whole) = (path.to_str().unwrap(), repository("").join(path));
    if path.file_stem().is_some_and(|it| it == "tests" || it == "examples") {
        return;
    }
    if whole.is_dir() {
        fs::read_dir(whole).unwrap().for_each(|it| count_routes(&path.join(it.unwrap().file_name()), counts));
    } else if name.ends_with(".rs") {
        let text = fs::read_to_string(whole).unwrap();
        let code = text.split("\nmod tests {").next().unwrap();
        let count = code.matches(".route(").count() + code.matches(".route_service(").count();
        counts.extend((count > 0).then(|| (name.to_owned(), count)));
    }
}

#[test]
fn the_table_has_every_route_in_the_source() {
    let (mut in_source, mut listed) = (BTreeMap::new(), BTreeMap::new());
    ["lib", "services"].into_iter().for_each(|top| count_routes(top.as_ref(), &mut in_source));
    table().iter().for_each(|route| *listed.entry((route.file, route.ports)).or_insert(0) += 1);
    for ((file, _), count) in &listed {
        assert_eq!(in_source.get(*file), Some(count), "routes.txt must have a line for each route of {file}");
    }
    in_source.retain(|name, _| listed.keys().all(|(file, _)| file != name));
    assert!(in_source.is_empty(), "add these files' routes to routes.txt: {in_source:?}");
}

impl Rotated {
    async fn start() -> Self {
        let site = Site::empty();
        let address = site.loopback.address();
        site.ok(&format!("init --address {address} --dir draft"));
        let keeper = |n| {
            format!("[[machine]]\nname = 'keeper-{n}'\naddress = '{address}'\nkeeper = {{ port = 739{n} }}\n")
        };
        let topology = fs::read_to_string(site.path("draft/admin/topology.toml")).unwrap();
        fs::write(site.path("topology.toml"), topology + &[1, 2, 3, 4].map(keeper).concat()).unwrap();
        site.ok("init --topology topology.toml");
        let cluster = site.start_cluster();
        open(&cluster).await;
        let insist = |line: &str| eventually(|| site.run(line));
        let old = site.deployment().operator_token().unwrap();
        for step in ["role-tokens add", "role-tokens switch"] {
            insist(step);
            cluster.present().filter(|it| !it.node().role.is_outside()).for_each(|it| it.restart().unwrap());
        }
        let revoked_publisher = insist("token create stolen --role publisher");
        ["token revoke stolen", "role-tokens retire", "status"]
            .into_iter()
            .for_each(|line| drop(insist(line)));
        for node in cluster.present().map(|it| it.node()) {
            let Some(server) = node.role.party() else { continue };
            let (client, address) = (Client::holding(old.shown_to(server)), node.address(Service::Status));
            persist(async || {
                let status = call(&client, &address, "GET", "/metrics").await?;
                anyhow::ensure!(status == StatusCode::UNAUTHORIZED, "{} has not heard yet", node.name);
                Ok(())
            })
            .await;
        }
        Self { _cluster: cluster, site, old, revoked_publisher }
    }

    /// Each with its name in the table, as seen from `node`. Those that should open nothing have a name with a space.
    fn tokens(&self, node: &Node) -> Vec<(String, Option<BearerToken>)> {
        let deployment = self.site.deployment();
        let mut tokens = vec![
            ("made up".to_owned(), BearerToken::generate()),
            ("revoked publisher".to_owned(), self.revoked_publisher.trim().parse().unwrap()),
        ];
        for (age, operator) in [("", &deployment.operator_token().unwrap()), ("revoked ", &self.old)] {
            tokens.push((format!("{age}monitor"), operator.for_metrics()));
            for (caller, own) in CALLERS.map(|it| (it, operator.for_role(it))) {
                tokens.push((format!("{age}{caller}'s secret"), own.reveal().parse().unwrap()));
                for server in CALLERS.into_iter().skip(1) {
                    let place = if node.role.party() == Some(server) { "" } else { " elsewhere" };
                    tokens.push((format!("{age}{caller}{place}"), own.shown_to(server)));
                }
            }
        }
        for role in ["reader", "engineer", "publisher"] {
            let token = fs::read_to_string(deployment.path().join(format!("admin/{role}.token"))).unwrap();
            tokens.push((role.to_owned(), token.trim().parse().unwrap()));
        }
        let ledger: ledger::Config = read_toml(&deployment.machine("ledger-1").config(Role::Ledger)).unwrap();
        let keeper: keeper::Config = read_toml(&deployment.machine("keeper-1").config(Role::Keeper)).unwrap();
        let log = LogKey::new(&ledger.log_seed);
        for key in [&ledger.trust.ledger.witnesses[0], &keeper.seats[0].key] {
            let place = if key.name() == node.machine { "" } else { " elsewhere" };
            for (age, kind) in [("", PlainText::Refused), ("plain ", PlainText::Tolerated)] {
                tokens.push((format!("{age}log-at-keeper{place}"), log.token_for(key, kind)));
                tokens.push((format!("{age}issuer-at-keeper{place}"), log.issuer_token_for(key, kind)));
            }
        }
        tokens
            .into_iter()
            .map(|(name, token)| (name, Some(token)))
            .chain([("no token".into(), None)])
            .collect()
    }

    /// What is wrong at one `port` of the node `name`.
    async fn probe(&self, port: &str, name: &str) -> Vec<String> {
        let (deployment, node, mut wrong) = (self.site.deployment(), self.site.node(name), Vec::new());
        let (secure, address) = match port {
            "api" => to_front(&self.site),
            _ => (deployment.identity(&node).unwrap().client(), node.address(Service::Status)),
        };
        let document = deployment.configuration().await.unwrap().document;
        let id = document.nodes().find(|it| it.1.host == address).map_or(0, |it| it.0).to_string();
        let origin = Hash::of(deployment.trust().unwrap().ledger.log.name().as_bytes()).to_string();
        let routes = Vec::from_iter(table().into_iter().filter(|it| lists(it.ports, port)));
        for (holder, token) in self.tokens(&node) {
            let showing = |client: Client| token.iter().cloned().fold(client, Client::with_token);
            let (client, plain) =
                (showing(secure.clone().with_header(GROUP_HEADER, 0)), showing(Client::plain()));
            for (route, method) in
                routes.iter().flat_map(|it| ["GET", "POST", "PUT", "DELETE"].map(|method| (it, method)))
            {
                let path = route.path.replace("NODE", &id).replace("ORIGIN", &origin);
                let mut complain =
                    |what: String| wrong.push(format!("{port} {method} {path}: {holder} {what}"));
                if route.admitted == "proposers" {
                    // Their port asks for their own secret, in the handshake.
                    let (peers, path) = (node.address(Service::Peers), format!("/v1/0{path}"));
                    for client in [&client, &plain].into_iter().filter(|_| lists(route.methods, method)) {
                        _ = call(client, &peers, method, &path)
                            .await
                            .map(|it| complain(format!("gets {it}")));
                    }
                    continue;
                }
                let listed = routes.iter().find(|it| it.path == route.path && lists(it.methods, method));
                let may = listed.is_some_and(|it| it.admitted == "anyone" || lists(it.admitted, &holder));
                let status = persist(async || {
                    let status = call(&client, &address, method, &path).await?;
                    anyhow::ensure!(
                        may || !status.is_server_error(),
                        "{port} {method} {path}: {holder} gets {status}"
                    );
                    Ok(status)
                })
                .await;
                let is_right = match status.as_u16() {
                    401 | 403 => !may,
                    405 => listed.is_none(),
                    _ => may,
                };
                if !is_right {
                    complain(format!("gets {status}"));
                }
                if may && token.is_some() && port != "api" {
                    let status = persist(async || call(&plain, &address, method, &path).await).await;
                    if status != StatusCode::FORBIDDEN {
                        complain(format!("gets {status} without TLS"));
                    }
                }
            }
        }
        wrong
    }
}

async fn call(client: &Client, address: &str, method: &str, path: &str) -> anyhow::Result<StatusCode> {
    Ok(client.call(method.parse()?, address, path, Bytes::new(), PATIENCE).await?.status)
}

const PORTS: [(&str, &str); 8] = [
    ("ledger", "ledger-1"),
    ("node", "aggregator-0-1"),
    ("front", "front-1"),
    ("api", "front-1"),
    ("issuer", "issuer-1"),
    ("relay", "relay-1"),
    ("witness", "witness-1"),
    ("keeper", "keeper-1"),
];

#[tokio::test(flavor = "multi_thread")]
async fn every_route_admits_the_tokens_in_the_table_and_no_others() {
    for port in table().iter().flat_map(|route| route.ports.split(',')) {
        assert!(PORTS.iter().any(|it| it.0 == port), "nothing probes {port}");
    }
    let (deployment, mut wrong) = (Rotated::start().await, Vec::new());
    for (port, name) in PORTS {
        wrong.extend(deployment.probe(port, name).await);
    }
    assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong.join("\n"));
}
