//! What one durable batch costs in each way to keep it. See journal/the-store.md.
//!
//! Usage: `layouts FOLDER BYTES`. The layouts take turns, so that the machine's other work disturbs them alike.

use std::{
    error::Error,
    fs::{self, File, OpenOptions},
    io::Write,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    time::{Duration, Instant},
};

use rustix::{
    fs::{FallocateFlags, OFlags, fallocate},
    time::{ClockId, clock_gettime},
};

const BLOCK: usize = 4096;
const ROUNDS: u64 = 9;
const PUTS_IN_A_ROUND: u64 = 200;

type Result<T> = std::result::Result<T, Box<dyn Error>>;
/// Makes the batch of this number durable.
type Put = Box<dyn FnMut(u64, &[u8]) -> Result<()>>;
type Layout = (&'static str, fn(&Path, usize) -> Result<Put>);

const LAYOUTS: &[Layout] = &[
    ("a file for each batch", file_each),
    ("a growing log", |folder, _| Ok(log(File::create(folder.join("log"))?))),
    ("a log in reserved space", reserved),
    ("a log that writes zeros ahead", zeros_ahead),
    ("a log over an old file", |folder, bytes| Ok(log(old_file(folder, bytes, OFlags::empty())?))),
    ("the same with O_DIRECT", |folder, bytes| Ok(log(old_file(folder, bytes, OFlags::DIRECT)?))),
    ("a growing log with O_DIRECT", |folder, _| Ok(log(old_file(folder, 0, OFlags::DIRECT)?))),
];

fn main() -> Result<()> {
    let [_, folder, bytes] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: layouts FOLDER BYTES".into());
    };
    let bytes = bytes.parse::<usize>()?.next_multiple_of(BLOCK);
    let buffer: Vec<u8> = (0..bytes + BLOCK).map(|it| (it.wrapping_mul(0x9e37_79b9) >> 13) as u8).collect();
    let batch = &buffer[buffer.as_ptr().align_offset(BLOCK)..][..bytes];
    let mut runs = Vec::new();
    for (name, open) in LAYOUTS {
        let folder = tempfile::tempdir_in(folder)?;
        runs.push((name, open(folder.path(), bytes)?, folder, Vec::new(), Vec::new()));
    }
    for round in 0..ROUNDS {
        for (_, put, _, costs, waits) in &mut runs {
            let before = cpu();
            for number in (0..PUTS_IN_A_ROUND).map(|it| round * PUTS_IN_A_ROUND + it) {
                let started = Instant::now();
                put(number, batch)?;
                waits.push(started.elapsed().as_micros());
            }
            costs.push((cpu() - before).as_micros() / u128::from(PUTS_IN_A_ROUND));
        }
    }
    println!("| {bytes} bytes | CPU, µs: median round (least to most) | Wait, µs: p50 | p99 |");
    for (name, _, _, costs, waits) in &mut runs {
        costs.sort();
        waits.sort();
        let (least, median, most) = (costs[0], costs[costs.len() / 2], costs[costs.len() - 1]);
        let (p50, p99) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
        println!("| {name} | {median} ({least} to {most}) | {p50} | {p99} |");
    }
    Ok(())
}

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

fn file_each(folder: &Path, _: usize) -> Result<Put> {
    let folder = folder.to_owned();
    Ok(Box::new(move |number, batch| {
        let mut file = File::create(folder.join("new"))?;
        file.write_all(batch)?;
        file.sync_data()?;
        fs::rename(folder.join("new"), folder.join(number.to_string()))?;
        Ok(File::open(&folder)?.sync_all()?)
    }))
}

fn log(file: File) -> Put {
    Box::new(move |number, batch| {
        file.write_all_at(batch, number * batch.len() as u64)?;
        Ok(file.sync_data()?)
    })
}

fn reserved(folder: &Path, bytes: usize) -> Result<Put> {
    let file = File::create(folder.join("log"))?;
    fallocate(&file, FallocateFlags::empty(), 0, ROUNDS * PUTS_IN_A_ROUND * bytes as u64)?;
    Ok(log(file))
}

fn zeros_ahead(folder: &Path, _: usize) -> Result<Put> {
    let (file, zeros, mut length) = (File::create(folder.join("log"))?, vec![0; 256 << 10], 0);
    Ok(Box::new(move |number, batch| {
        let end = (number + 1) * batch.len() as u64;
        file.write_all_at(batch, number * batch.len() as u64)?;
        if end > length {
            file.write_all_at(&zeros, end)?;
            length = end + zeros.len() as u64;
        }
        Ok(file.sync_data()?)
    }))
}

fn old_file(folder: &Path, bytes: usize, flags: OFlags) -> Result<File> {
    let mut file = File::create(folder.join("log"))?;
    (0..ROUNDS * PUTS_IN_A_ROUND).try_for_each(|_| file.write_all(&vec![1; bytes]))?;
    file.sync_all()?;
    Ok(OpenOptions::new().write(true).custom_flags(flags.bits().cast_signed()).open(folder.join("log"))?)
}
