//! Adding machines to a deployment that needs tokens.

use deployment::{Operator, Survey};

use crate::{site::eventually, stage::Stage};

#[test]
fn an_added_triple_saves_uploads_days_before_its_own_shard_is_offered() {
    let stage = Stage::serving("");
    let (deployment, runtime) = (stage.site.deployment(), &stage.runtime);
    let survey = || runtime.block_on(Survey::of(&deployment)).unwrap();
    let added = runtime.block_on(survey().add_group(&[], Default::default())).unwrap().id;
    let newcomers = stage.cluster.follow_topology().unwrap();
    newcomers.iter().for_each(|process| process.start().unwrap());

    // An idle deployment's home is never so late that uploads would spill over.
    let operator = Operator::new(&deployment).unwrap();
    eventually(|| {
        stage.check_in();
        let statuses = runtime.block_on(operator.statuses(newcomers.iter().map(|process| process.node())));
        let saved: u64 = statuses.into_iter().flatten().map(|status| status.uploads_lately).sum();
        (saved > 0).then_some(()).ok_or("it has saved no upload".to_owned())
    });
    assert_eq!(survey().offered_weight(added), None);
}
