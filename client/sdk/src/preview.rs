//! What the next upload would say, and what the phone has verified, for a screen or a test.

use crate::{Build, Job};

/// It holds this phone's own counts: show it to the user, and send it nowhere.
#[derive(serde::Serialize, uniffi::Record)]
#[serde(rename_all = "camelCase")]
pub struct Preview {
    /// What each job would be told now. If the phone has more cohorts than a job takes, the upload draws among them afresh.
    pub jobs: Vec<Job>,
    /// Those of the app's witnesses who signed the ledger's checkpoint.
    pub witnesses: Vec<String>,
    /// The only builds that could read the upload. The first holds the key.
    pub builds: Vec<Build>,
    /// Those of the app's endorsers who vouch for that one.
    pub build_endorsers: Vec<String>,
    /// The id of the chip on which it runs. If there are several groups of aggregators, the upload may go to another.
    pub chip: String,
    /// Those who vouch for that chip.
    pub chip_endorsers: Vec<String>,
}

impl From<phone::Preview> for Preview {
    /// Its time depends on the counts, so no request may wait for it.
    fn from(
        phone::Preview { disclosure, witnesses, build_endorsers, chip, chip_endorsers }: phone::Preview,
    ) -> Self {
        let told = disclosure.read().expect("it has just been made");
        let (jobs, builds) =
            (told.answers.iter().map(Job::of).collect(), told.readers.iter().map(Build::of).collect());
        Self { jobs, witnesses, builds, build_endorsers, chip: chip.to_string(), chip_endorsers }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use phone::Question;
    use protocol::{Slot, Slots};

    use crate::{
        TallyError,
        schedule::now,
        test_app::open,
        world::{BUILD, World, job_with},
    };

    #[test]
    fn a_preview_says_what_the_history_later_does_and_sends_and_spends_nothing() {
        let job = job_with("scans", |job| {
            (job.question, job.dimensions, job.max_cohorts) =
                (Question::of("links_scanned").text(), Vec::new(), 1);
            job.slots = Slots::starting(Slot::at(now()).day().slots().start, 48);
        });
        let (_folder, tally, servers) = open(World::new([job]));
        servers.0.lock().unwrap().cosigners = 3;
        (0..2).for_each(|_| tally.record_event("links_scanned".into(), HashMap::new()));
        // More than the meter would pay for.
        let [.., preview] = [(); 30].map(|()| tally.preview().unwrap());
        assert!(servers.0.lock().unwrap().posts().is_empty() && tally.history().unwrap().is_empty());
        let [job] = &preview.jobs[..] else { panic!("one job is on offer") };
        assert_eq!((&job.counts[..], job.epsilon, job.k), (&["warnings 2".to_owned()][..], Some(0.5), 100));

        let witnesses = Vec::from_iter(tally.config.trust().ledger.witnesses.iter().map(|it| it.name()));
        assert!(witnesses.len() > 3 && preview.witnesses == witnesses[..3]);
        assert_eq!(preview.builds[0].measurement, BUILD.to_string());
        let quorum = tally.config.endorsers().quorum;
        assert!(quorum < tally.config.endorsers().keys.len());
        assert_eq!([preview.build_endorsers.len(), preview.chip_endorsers.len()], [quorum; 2]);

        assert_eq!(tally.check_in().code, "saved");
        assert_eq!(tally.history().unwrap()[0].jobs[0].counts, job.counts);

        tally.opt_out().unwrap();
        servers.0.lock().unwrap().requests.clear();
        assert!(
            matches!(tally.preview(), Err(TallyError::Unverified(_)))
                && servers.0.lock().unwrap().requests.is_empty()
        );
    }
}
