//! What Linux says that this whole machine has done.

use std::{fs, path::Path};

use anyhow::{Context, Result};

use super::record::Figures;

/// Of the clock that `/proc` counts in.
const TICKS_A_SECOND: f64 = 100.0;

pub fn figures() -> Result<Figures> {
    let stat = fs::read_to_string("/proc/stat")?;
    let [user, nice, system, idle, disk, irq, soft_irq, stolen] =
        numbers(&stat, 1).context("/proc has an unknown format")?;
    let busy = user + nice + system + irq + soft_irq;
    let states = [("busy", busy), ("idle", idle), ("disk", disk), ("stolen", stolen)];
    let mut figures = Figures::from(
        states.map(|(state, ticks)| (format!("core_seconds_total{{{state}}}"), ticks / TICKS_A_SECOND)),
    );

    // What is left of the busy time belongs to other processes, such as a virtual network's.
    for pid in our_processes()? {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        let times = stat.rsplit_once(')').and_then(|(_, fields)| numbers::<2>(fields, 11));
        for (mode, ticks) in ["user", "kernel"].into_iter().zip(times.into_iter().flatten()) {
            figures.push((format!("our_seconds_total{{{mode},{pid}}}"), ticks / TICKS_A_SECOND));
        }
    }

    for line in fs::read_to_string("/proc/net/dev")?.lines() {
        // Other interfaces carry the same bytes again.
        if let Some((name, counts)) = line.split_once(':')
            && Path::new("/sys/class/net").join(name.trim()).join("device").exists()
            && let Some([received, .., sent, packets]) = numbers::<10>(counts, 0)
        {
            let counts = [("received_bytes", received), ("sent_bytes", sent), ("sent_packets", packets)];
            figures.extend(counts.map(|(what, count)| (format!("{what}_total{{{}}}", name.trim()), count)));
        }
    }

    let paging = fs::read_to_string("/proc/vmstat")?;
    for (field, name) in [("pgpgin ", "disk_read_bytes_total"), ("pgpgout ", "disk_written_bytes_total")] {
        let kibibytes = paging.lines().find_map(|line| line.strip_prefix(field)?.parse::<f64>().ok());
        figures.extend(kibibytes.map(|kibibytes| (name.to_owned(), kibibytes * 1024.0)));
    }
    Ok(figures)
}

/// This one and its children.
fn our_processes() -> Result<Vec<String>> {
    let mut pids = vec![std::process::id().to_string()];
    for thread in fs::read_dir("/proc/self/task")? {
        let children = fs::read_to_string(thread?.path().join("children")).unwrap_or_default();
        pids.extend(children.split_whitespace().map(String::from));
    }
    Ok(pids)
}

fn numbers<const N: usize>(text: &str, skipped: usize) -> Option<[f64; N]> {
    let fields = text.split_whitespace().skip(skipped).take(N);
    Vec::from_iter(fields.map_while(|field| field.parse().ok())).try_into().ok()
}
