//! With `X=hp:h`, alternates between these sets of switches, and writes each set's CPU time per request to `$XOUT.PID`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_runtime::experiment::{REQUEST_COUNT, SWITCHES};
use rustix::time::ClockId;

use crate::clock::read_clock;

pub fn start_experiment() {
    let Ok(text) = std::env::var("X") else { return };
    let modes: Vec<String> = text.split(':').map(str::to_owned).collect();
    let select = |mode: &str| SWITCHES.0.store(mode.bytes().map(|letter| 1 << (letter - b'a')).sum(), Relaxed);
    select(&modes[0]);
    let Ok(path) = std::env::var("XOUT") else { return };
    let mut file = std::fs::File::create(format!("{path}.{}", std::process::id())).unwrap();
    std::thread::spawn(move || loop {
        let now = read_clock(ClockId::Realtime).as_millis();
        let period = now / 200 + 1;
        std::thread::sleep(Duration::from_millis((period * 200 - now) as u64));
        let mode = &modes[period as usize % modes.len()];
        select(mode);
        std::thread::sleep(Duration::from_millis(40));
        let sample = || (read_clock(ClockId::ProcessCPUTime), REQUEST_COUNT.0.load(Relaxed));
        let start = sample();
        std::thread::sleep(Duration::from_millis(155));
        let end = sample();
        let line = format!("{period} {mode} {} {}\n", (end.0 - start.0).as_micros(), end.1 - start.1);
        std::io::Write::write_all(&mut file, line.as_bytes()).unwrap();
    });
}
