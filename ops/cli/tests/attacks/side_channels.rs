//! The operator reads a phone's counts from how an aggregator uses memory.
//!
//! He surrounds the target's upload with fakes of his own, has enclaves count them under hosts of his own, and counts their page faults. A stopwatch would
//! show him the same, but it would not give the same answer twice on a busy machine.

use protocol::{Cell, CheckedJob, Domain, Header, Job};
use transport::Bytes;

use crate::toolkit::{jobs::*, *};

/// What the operator tries to read. Half of its bits are set, so a constant guess gets half of them right.
const SECRET: u16 = 0b1011_0010_0111_0100;
const BITS: u32 = u16::BITS;
/// A working attack gets all 16 bits, or all but one when freed memory happens to be used again.
const MOST_RIGHT_BY_CHANCE: u32 = 12;
/// Answering a request causes up to about 15 page faults, whatever it holds.
const BACKGROUND_FAULTS: u64 = 40;

/// A hash table of the cohorts seen grows when it is full. The operator fills one to the brim, and whether the target
/// makes it overflow tells him whether the target's cohort was among his fakes. Each job gives him one bit.
#[test]
fn p8_page_faults_do_not_show_which_cohort_of_a_large_job_an_upload_names() {
    /// Seven eighths of a power of two, the load at which a common hash table doubles.
    const FULL: usize = 7 << 14;
    const CELLS: usize = 64;
    let attack = Attack::on(BITS, |job| job.max_cohorts = CELLS as u32);
    let target = attack.operator.uploads([SECRET.into()]);

    // Each job's table gets every site that has the job's bit set, and then others, until it has room for one more.
    let fillings: Vec<Vec<u64>> = (0..BITS)
        .map(|bit| {
            (0..1 << BITS).filter(|site| site >> bit & 1 == 1).chain(1 << 32..).take(FULL - 1).collect()
        })
        .collect();
    let fill = |at| attack.fake(|job| fillings[job][at..].iter().copied().take(CELLS).collect());
    let fakes: Vec<_> = (0..FULL - 1).step_by(CELLS).map(fill).collect();
    assert!(attack.page_faults_of(&fakes) > 0, "page faults can be seen");
    attack.page_faults_of(&target);

    // If the target's site was new to a table, the first of two new sites makes it grow. Otherwise the second does.
    assert_no_better_than_chance(|bit| {
        let probe = |site| attack.fake(|job| if job == bit as usize { vec![site] } else { vec![] });
        let [first, second] = [1 << 40, 1 << 41].map(|site| attack.page_faults_of(&[probe(site)]));
        println!("bit {bit}: {first} and {second} page faults");
        second > first + BACKGROUND_FAULTS
    });
}

/// The kernel gives a table each page when it is first touched. The operator touches one page with a fake, and a fault
/// tells him that the target's cohort lay in another. Each of 16 targets gives him one bit, and copies of the job
/// multiply the faults.
#[test]
fn p8_page_faults_do_not_show_which_cohort_of_a_small_job_an_upload_names() {
    const COPIES: u32 = 48;
    const BLOCK: usize = counting::Block::RECORDS;
    /// Two pages of a table with two columns.
    const APART: u64 = 512;
    let attack = Attack::on(COPIES, |job| {
        job.max_cohorts = 1;
        job.dimensions[0].domain = Domain::Range { first: 0, count: 2 * u64::from(BITS) * APART };
        assert!(job.is_small());
    });
    let site = |target: u32, bit: u16| (2 * u64::from(target) + u64::from(bit)) * APART;
    let fake = |site| attack.fake(|_| vec![site]);
    assert!(attack.page_faults_of(&(0..BITS).map(|target| fake(site(target, 0))).collect::<Vec<_>>()) > 0);

    // Aggregators count a block of uploads at a time, so each upload that is watched is made the last of one.
    let fill_block = || {
        let missing = BLOCK - 1 - attack.uploads_sent.get() % BLOCK;
        attack.page_faults_of(&(0..missing).map(|_| attack.fake(|_| vec![])).collect::<Vec<_>>());
    };
    fill_block();
    attack.page_faults_of(&[fake(site(0, 0))]);
    assert_no_better_than_chance(|target| {
        let upload = attack.operator.uploads([site(target, SECRET >> target & 1)]);
        fill_block();
        let faults = attack.page_faults_of(&upload);
        println!("target {target}: {faults} page faults");
        // Half of what one new page in every table of every replica would cause.
        faults > u64::from(3 * COPIES / 2)
    });
}

fn assert_no_better_than_chance(mut guess: impl FnMut(u32) -> bool) {
    let read = (0..BITS).fold(0, |read, bit| read | u16::from(guess(bit)) << bit);
    let right = (read ^ SECRET).count_zeros();
    println!("the operator read {right} of {BITS} bits");
    assert!(
        right <= MOST_RIGHT_BY_CHANCE,
        "the operator read {read:#018b}, and the secret is {SECRET:#018b}"
    );
}

/// Three enclaves that count several copies of one job.
struct Attack {
    operator: Operator,
    hosts: [(OwnHost, enclave_host::ShardState); 3],
    offer: std::sync::Arc<protocol::CheckedOffer>,
    uploads_sent: std::cell::Cell<usize>,
}

impl Attack {
    fn on(copies: u32, edit: impl Fn(&mut Job)) -> Self {
        let copy = |number: u32| {
            edited(|job| {
                edit(job);
                job.name = number.to_string();
            })
        };
        let operator = Setup { jobs: (0..copies).map(copy).collect(), ..Setup::default() }.start();
        let offer = operator.catalog().current_offer(hours(0, 1).start).unwrap().clone();
        assert_eq!(offer.layout().jobs().len(), copies as usize);
        let hosts = [(); 3].map(|()| {
            let host = OwnHost::start(&operator);
            let state = host.load(None).unwrap();
            (host, state)
        });
        Self { operator, hosts, offer, uploads_sent: 0.into() }
    }

    /// An upload that names `sites` in the copy with each number.
    fn fake(&self, sites: impl Fn(usize) -> Vec<u64>) -> Bytes {
        let cell = |site: u64| Cell { cohort: site.into(), counts: vec![1] };
        let cells = |job: &CheckedJob| sites(job.name.parse().unwrap()).into_iter().map(cell).collect();
        let header =
            Header { offer: self.offer.id(), key: self.offer.keys()[0].public, slot: hours(0, 1).start };
        let (trust, record) = (self.operator.trust.digest(), self.offer.layout().pack(cells));
        protocol::seal(&trust, &header, &self.offer.keys()[0].ml_kem, &record, &rand::random())
            .unwrap()
            .0
            .into()
    }

    /// Has one enclave open `uploads`, and all three count them. Returns their page faults.
    fn page_faults_of(&self, uploads: &[Bytes]) -> u64 {
        let page_faults = || self.hosts.iter().map(|(host, _)| host.page_faults()).sum::<u64>();
        let before = page_faults();
        for batch in uploads.chunks(64) {
            let sections = self.hosts[0].0.open(batch).unwrap();
            for (_, state) in &self.hosts {
                assert_eq!(wait(state.count(sections.clone())).unwrap().first, batch.len() as u64);
            }
        }
        self.uploads_sent.update(|sent| sent + uploads.len());
        page_faults() - before
    }
}
