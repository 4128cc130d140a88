//! The stretches of a run. Each is measured by itself, after a warm-up, and has at most one fault.

use std::{str::FromStr, time::Duration};

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::units::duration;

/// It strikes as the warm-up ends.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
pub enum Fault {
    #[value(name = "calm")]
    None,
    /// One node stands still for a third of the stage.
    Pause,
    /// The owner that serves the most transactions is killed, and stays dead until a restart.
    Kill,
    /// A tenth of the nodes are killed, and stay dead until a restart.
    Loss,
    /// Every node is killed, and started again with an empty disk.
    Restart,
}

impl Fault {
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is skipped").get_name().to_owned()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Stage {
    pub fault: Fault,
    pub length: Duration,
    pub rate: Option<u32>,
}

impl FromStr for Stage {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let expected =
            || "expected calm, pause, kill, loss or restart, as in restart:2m or calm:30s@120000".to_owned();
        let (fault, rest) = text.split_once(':').ok_or_else(expected)?;
        let (length, rate) = rest.split_once('@').map_or((rest, None), |(length, rate)| (length, Some(rate)));
        let rate =
            rate.map(|rate| rate.parse().ok().filter(|&rate| rate > 0).ok_or_else(expected)).transpose()?;
        let length = Some(duration(length)?).filter(|length| !length.is_zero()).ok_or_else(expected)?;
        Ok(Self { fault: Fault::from_str(fault, false).map_err(|_| expected())?, length, rate })
    }
}
