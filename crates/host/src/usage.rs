//! The processor time and memory that a process has used, read from Linux's `/proc`.

use std::{fs, io, time::Duration};

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time, over all its threads.
    pub cpu: Duration,
    pub resident_bytes: u64,
}

impl Usage {
    pub fn of(pid: u32) -> io::Result<Self> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))
            .map_err(|error| io::Error::other(format!("cannot read the usage of process {pid}: {error}")))?;
        // Numbered as in proc(5), where the second field is a name that may have spaces in it.
        let field = |number: usize| {
            let text = stat.rsplit_once(") ").and_then(|(_, fields)| fields.split(' ').nth(number - 3));
            let value = text.and_then(|text| text.parse::<u64>().ok());
            value.ok_or_else(|| io::Error::other("/proc has an unknown format"))
        };
        Ok(Self {
            cpu: Duration::from_secs(field(14)? + field(15)?)
                / rustix::param::clock_ticks_per_second() as u32,
            resident_bytes: field(24)? * rustix::param::page_size() as u64,
        })
    }
}
