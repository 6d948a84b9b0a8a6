//! An app's exit, while a request that a stopped run left behind is under way.

use deployment::{Options, Shape, Topology};

use crate::{apps::python, outsiders::run, site::Site};

#[test]
fn a_python_app_exits_cleanly_after_it_has_stopped_a_run_within_a_request() {
    let site = Site::empty();
    site.init(&Topology::local(Shape::default(), &site.loopback.address()), Options::default());
    let exits = |https: &str| run(python(&site, "client/sdk/tests/exits.py").arg(https));
    assert_eq!(exits("own").trim(), "stopped");
    assert_eq!(exits("packaged").trim(), "stopped\nthe app is exiting");
    assert_eq!(exits("credential").trim(), "stopped\nthe app is exiting");
    assert_eq!(exits("daemon"), "", "a thread that nothing joins is not woken");
}
