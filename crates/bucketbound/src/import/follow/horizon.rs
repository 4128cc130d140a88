//! Which of the source's committed transactions a snapshot saw.

use anyhow::{Result, bail};

#[derive(PartialEq)]
pub struct Horizon {
    /// The first id that had not ended.
    next: u64,
    running: Vec<u32>,
    pub end_of_log: u64,
}

impl Horizon {
    pub fn parse(text: &str) -> Result<Self> {
        let [_, next, running, end_of_log] = Vec::from_iter(text.split(':'))[..] else {
            bail!("a marker does not say which snapshot its database is from")
        };
        let running = running.split_terminator(',').map(|id| Ok(id.parse::<u64>()? as u32));
        Ok(Self {
            next: next.parse()?,
            running: running.collect::<Result<_>>()?,
            end_of_log: end_of_log.parse()?,
        })
    }

    /// The log has only the low half of an id. That is enough near the snapshot, and far beyond it the place decides.
    pub fn saw(&self, id: u32, committed_at: u64) -> bool {
        let is_older = (id.wrapping_sub(self.next as u32) as i32) < 0;
        committed_at < self.end_of_log && is_older && !self.running.contains(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_may_wrap_around() -> Result<()> {
        let horizon = Horizon::parse("4294967290:4294967306:4294967290,4294967301:1000")?;
        let seen = [u32::MAX - 6, u32::MAX - 5, u32::MAX, 5, 9, 10].map(|id| horizon.saw(id, 999));
        assert_eq!(seen, [true, false, true, false, true, false]);
        assert!(!horizon.saw(9, 1000));
        Ok(())
    }
}
