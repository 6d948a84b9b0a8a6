//! What the phone has verified, for a screen that shows its owner.

use phone::{Facts, sentence};

/// All of it is public, and none of it depends on what the phone recorded.
#[derive(serde::Serialize, uniffi::Record)]
#[serde(rename_all = "camelCase")]
pub struct Verification {
    /// Whether this is a sandbox, or another deployment for tests. If so, tell the user that it promises **no privacy**.
    pub is_for_tests: bool,
    /// When the witnesses signed the ledger, in Unix seconds.
    pub time: u64,
    /// Those of the app's witnesses whose signatures the phone checked.
    pub witnesses: Vec<String>,
    /// The builds on offer. The history says which could read each upload.
    pub builds: Vec<EndorsedBuild>,
    /// The jobs on offer, by name.
    pub jobs: Vec<OfferedJob>,
}

/// An aggregator's build, and who vouches for it.
#[derive(serde::Serialize, uniffi::Record)]
#[serde(rename_all = "camelCase")]
pub struct EndorsedBuild {
    /// The hash of its binary.
    pub measurement: String,
    /// The source commit from which anyone can build it again.
    pub commit: String,
    /// Those of the app's endorsers who vouch for it.
    pub endorsers: Vec<String>,
}

/// A job, as the public ledger lists it.
#[derive(serde::Serialize, uniffi::Record)]
#[serde(rename_all = "camelCase")]
pub struct OfferedJob {
    /// Its id there, which the history gives too.
    pub id: String,
    /// Its name.
    pub name: String,
    /// In English, from what the phone computes and not from anyone's description.
    pub question: String,
    /// Its privacy budget, over all its releases. Only a test deployment's jobs can have none, and so no noise.
    pub epsilon: Option<f64>,
    /// The fewest phones that a published total may have.
    pub k: u64,
}

impl From<Facts> for Verification {
    fn from(facts: Facts) -> Self {
        let builds = facts.builds().map(|(build, endorsers)| EndorsedBuild {
            measurement: build.measurement.to_string(),
            commit: one_line(&build.commit),
            endorsers,
        });
        let mut jobs = Vec::from_iter(facts.jobs().map(|job| OfferedJob {
            id: job.id().to_string(),
            name: one_line(&job.name),
            question: one_line(&sentence(job)),
            epsilon: job.budget.map(|budget| budget.epsilon),
            k: job.k,
        }));
        jobs.sort_unstable_by(|a, b| (&a.name, &a.id).cmp(&(&b.name, &b.id)));
        Self {
            is_for_tests: facts.is_for_tests(),
            time: facts.time(),
            witnesses: facts.witnesses(),
            builds: builds.collect(),
            jobs,
        }
    }
}

/// The operator chose this text, and must not be able to add lines of its own with it.
fn one_line(text: &str) -> String {
    text.replace(char::is_control, " ")
}

#[cfg(test)]
mod tests {
    use phone::{Expr, Question};

    use crate::{
        test_app::open,
        world::{BUILD, World, job_with},
    };

    #[test]
    fn a_phone_says_what_it_has_verified_with_no_request() {
        let job = job_with("two\nlines", |job| {
            let is_reported = Expr::column("action").is_one_of(&["reported"]);
            let question = Question::of("warnings").filtered(Expr::column("sender").is_one_of(&["group"]));
            job.question = question.selecting("warnings", is_reported).text();
        });
        let (_folder, tally, servers) = open(World::new([job]));
        servers.0.lock().unwrap().cosigners = 3;
        assert!(tally.verification().is_none());
        assert_eq!(tally.check_in().code, "saved");
        servers.0.lock().unwrap().requests.clear();

        let verified = tally.verification().unwrap();
        let witnesses = Vec::from_iter(tally.config.trust().ledger.witnesses.iter().map(|it| it.name()));
        assert!(witnesses.len() > 3 && verified.witnesses == witnesses[..3]);
        let ([build], [job]) = (&verified.builds[..], &verified.jobs[..]) else {
            panic!("one of each is on offer")
        };
        let endorsers = tally.config.endorsers();
        assert!(endorsers.quorum < endorsers.keys.len());
        assert_eq!((&build.measurement, build.endorsers.len()), (&BUILD.to_string(), endorsers.quorum));
        assert_eq!((&*job.name, job.epsilon, job.k), ("two lines", Some(0.5), 100));
        let question = "It counts warnings where sender is group, by n, and adds up: action is reported.";
        assert_eq!(job.question, question);
        assert_eq!(verified.time, servers.0.lock().unwrap().time);

        tally.opt_out().unwrap();
        assert!(tally.verification().is_none() && servers.0.lock().unwrap().requests.is_empty());
    }
}
