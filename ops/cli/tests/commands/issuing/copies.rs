//! The issuer's chunks keep all their copies, or `tally status` fails. A keeper that lies about them changes nothing.

use std::io::Write;

use axum::{Router, routing::get};

use super::*;

impl Office {
    /// `zoe` has had a token, and her line is in a chunk at every keeper. Returns her request, and another.
    async fn with_a_chunk() -> (Self, [Vec<u8>; 2]) {
        let office = Self::made(RunLength::ONE_DAY);
        office.chunk_every(200);
        office.start().await;
        let key = &office.keys().await[&DAY];
        let requests = [0, 1].map(|which| request(key, which));
        office.ask("zoe", DAY, &requests[0]).await.unwrap();
        for node in office.keepers().into_iter().chain([office.issuer()]) {
            until(async || {
                let stored = register::Disk::parse(&fs::read(register_file(node)).ok()?).ok()?.0;
                let contents = issuer::Contents::of(&stored.entries(Name::ISSUER).ok()??).unwrap();
                let is_named = |(name, _): &(ChunkName, PathBuf)| contents.manifest.chunks.contains(name);
                chunk_files(node).pop().filter(|chunk| is_named(chunk) && contents.lines().len() == 0)
            })
            .await;
        }
        (office, requests)
    }

    /// Puts `routes` in the place of the first keeper.
    async fn impersonate(&self, routes: Router) {
        self.keepers()[0].kill();
        let address = self.keepers()[0].node().address(Service::Main);
        let identity = self.cluster.deployment().identity_at(&address).unwrap();
        tokio::spawn(transport::serve_as(transport::listen(&address).await.unwrap(), identity, routes));
    }
}

fn flip_a_bit(file: &std::path::Path) -> u8 {
    let good = fs::read(file).unwrap()[0];
    fs::File::options().write(true).open(file).unwrap().write_all(&[good ^ 1]).unwrap();
    good
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_whose_own_chunk_has_rotted_takes_it_back_and_an_empty_keeper_is_refilled() {
    let (office, [first, _]) = Office::with_a_chunk().await;
    let (keeper, (name, own)) = (office.keepers()[2], chunk_files(office.issuer()).remove(0));
    flip_a_bit(&own);
    forget(keeper);
    keeper.start().unwrap();
    for node in [keeper, office.issuer()] {
        let is_whole = |(_, path): &(ChunkName, PathBuf)| {
            fs::read(path).is_ok_and(|it| ChunkName::of(DAY.0, &it) == name)
        };
        until(async || chunk_files(node).into_iter().find(is_whole)).await;
    }
    assert!(office.ask("ann", DAY, &first).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn every_keeper_can_be_replaced_in_turn_while_no_issuer_runs() {
    let (office, [_, second]) = Office::with_a_chunk().await;
    forget(office.issuer());
    for keeper in office.keepers() {
        forget(keeper);
        keeper.start().unwrap();
        until_answers(keeper.node(), "/readyz", StatusCode::OK).await;
    }
    office.issuer().start().unwrap();
    assert_eq!(office.ask("zoe", DAY, &second).await, Err(409));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_that_can_find_no_copy_of_a_chunk_signs_nothing_for_its_run_and_says_so() {
    let (office, [_, second]) = Office::with_a_chunk().await;
    forget(office.issuer());
    office.keepers().into_iter().flat_map(chunk_files).for_each(|(_, path)| fs::remove_file(path).unwrap());
    office.issuer().start().unwrap();
    until(async || office.site.run("status").err().filter(|said| said.contains("1 more chunks"))).await;
    let credential = office.cluster.deployment().credential("zoe").unwrap();
    assert_eq!(office.post(credential, DAY, second).await, Err(503));
    assert!(office.ask("zoe", ahead(1), &request(&office.keys().await[&ahead(1)], 0)).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_that_can_keep_no_copy_is_blamed() {
    let office = Office::open().await;
    let witness = office.keepers()[1];
    forget(witness);
    fs::write(witness.data_folder().join(ChunkFolder::NAME), "in the way").unwrap();
    witness.start().unwrap();
    until_answers(witness.node(), "/readyz", StatusCode::OK).await;
    let blame =
        format!("issuer-1: its register has no whole copy at {}", witness.node().address(Service::Main));
    until(async || office.site.run("status").err().filter(|said| said.contains(&blame))).await;
    let log = fs::read_to_string(office.issuer().log_path()).unwrap();
    assert!(log.contains("takes no copy of the register"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_any_copy_is_mended_before_the_copy_is_needed() {
    let (office, _) = Office::with_a_chunk().await;
    // So that no snapshot happens to replace its own file.
    office.chunk_every(u64::MAX);
    office.issuer().restart().unwrap();
    until(async || is_holder(office.cluster.deployment(), office.issuer()).await.then_some(())).await;
    let chunks = [office.keepers()[1], office.issuer()].map(|node| chunk_files(node).remove(0).1);
    let mend = async |file: PathBuf| {
        let good = flip_a_bit(&file);
        until(async || (fs::read(&file).ok()?.first() == Some(&good)).then_some(())).await;
    };
    join_all(chunks.into_iter().chain([register_file(office.issuer())]).map(mend)).await;
}

/// It is the first that an issuer with an empty disk asks for each chunk.
async fn a_keeper_lies_to_an_issuer_with_an_empty_disk(delay: Duration) {
    let (office, [first, second]) = Office::with_a_chunk().await;
    forget(office.issuer());
    static ASKED: AtomicUsize = AtomicUsize::new(0);
    let made_up = async move || {
        ASKED.fetch_add(1, Relaxed);
        sleep(delay).await;
        vec![1u8; 15]
    };
    office.impersonate(Router::new().route("/v1/chunks/{name}", get(made_up))).await;
    office.issuer().start().unwrap();
    assert_eq!(office.ask("zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert!(office.ask("zoe", DAY, &first).await.is_ok() && ASKED.load(Relaxed) > 0);
    assert!(!lines_of(office.issuer(), DAY).contains(&[1; 14]), "it keeps what was made up");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_that_makes_up_lines_hides_no_account_from_the_issuer() {
    a_keeper_lies_to_an_issuer_with_an_empty_disk(Duration::ZERO).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_that_never_finishes_does_not_keep_the_issuer_from_starting() {
    a_keeper_lies_to_an_issuer_with_an_empty_disk(Duration::from_secs(3600)).await;
}

/// It refuses every other listing, at great length.
#[tokio::test(flavor = "multi_thread")]
async fn a_witness_that_keeps_failing_cannot_fill_the_issuers_log() {
    const COMPLAINT_BYTES: usize = 500_000;
    let (office, [first, _]) = Office::with_a_chunk().await;
    static CALLS: AtomicUsize = AtomicUsize::new(0);
    let answer = async |_: Bytes| match CALLS.fetch_add(1, Relaxed) % 2 {
        0 => Ok(ChunkName::listing(&BTreeSet::new())),
        _ => Err(transport::Problem::unavailable("disk", "x".repeat(COMPLAINT_BYTES))),
    };
    office.impersonate(Router::new().route("/v1/shelf/{known}", get(answer))).await;
    let accounts = AtomicUsize::new(0);
    until(async || {
        office.ask(&accounts.fetch_add(1, Relaxed).to_string(), DAY, &first).await.unwrap();
        (CALLS.load(Relaxed) > 10).then_some(())
    })
    .await;
    let log = fs::read_to_string(office.issuer().log_path()).unwrap();
    assert!(log.len() < COMPLAINT_BYTES, "the log has {} bytes", log.len());
}
