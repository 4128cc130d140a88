//! What it takes for a mistake to count as caught.

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    sync::Mutex,
    thread,
};

use anyhow::{Context, Result, ensure};

use crate::{Mistake, Programs};

const SEEDS: &str = "0..500";
/// At least this many are compared, for a mistake that is made [beside](Mistake::beside) another.
const SEEDS_BESIDE: u64 = 32;
/// Most mistakes are caught in their first few seeds, so the cores are better spent on several mistakes at once.
const THREADS_EACH: usize = 4;

fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `check` on several mistakes at a time. The error names all for which it failed.
pub fn for_each(mistakes: &[Mistake], check: impl Fn(&Mistake) -> Result<()> + Sync) -> Result<()> {
    let untried = Mutex::new(mistakes.iter());
    let next = || untried.lock().expect("nothing panics under the lock").next();
    let problem = |it: &Mistake| check(it).err().map(|error| format!("{}: {error:#}", it.name));
    let problems: Vec<_> = thread::scope(|scope| {
        let work = || std::iter::from_fn(next).filter_map(problem).collect::<Vec<_>>();
        let workers: Vec<_> = (0..cores().div_ceil(THREADS_EACH)).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("a check panicked")).collect()
    });
    ensure!(problems.is_empty(), "{}", problems.join("\n"));
    Ok(())
}

impl Programs {
    fn command(&self, target: &str, mistake: Option<&Mistake>) -> Command {
        let mut command = Command::new(&self.0[target]);
        command.env("MISTAKE", mistake.map_or("", |mistake| &mistake.name));
        command.env("BESIDE", mistake.and_then(|mistake| mistake.beside.as_deref()).unwrap_or_default());
        command
    }

    /// The patched simulator, with one mistake switched on or none.
    pub fn simulator(&self, mistake: Option<&Mistake>) -> Command {
        self.command("sim", mistake)
    }

    /// Returns a seed under which the mistake's story, if it has one, fails with it and passes without it.
    pub fn catch(&self, mistake: &Mistake) -> Result<Option<u64>> {
        let seed = mistake.story.as_ref().map(|story| self.catch_by(story, mistake)).transpose()?;
        if let Some((target, test)) = &mistake.test {
            let run = |mistake| self.command(target, mistake).args(["--exact", test]).output();
            ensure!(run(None)?.status.success(), "{test} fails with no mistake switched on");
            let output = run(Some(mistake))?;
            let said = String::from_utf8_lossy(&output.stdout);
            // A test that stands in for a story says in its own words what went wrong.
            let is_assertion = said.contains("assertion") || mistake.story.is_none();
            let file = test.rsplit_once("::").map_or(target.clone(), |(module, _)| module.replace("::", "/"));
            let own_assertion = said.contains(&format!("tests/{file}.rs:")) && is_assertion;
            ensure!(!output.status.success() && own_assertion, "{test} did not notice it:\n{said}");
        }
        Ok(seed)
    }

    fn catch_by(&self, story: &str, mistake: &Mistake) -> Result<u64> {
        let seed = self.failing_seed(story, mistake)?.context("no run noticed it")?;
        let seeds = format!("{seed}..{}", seed + 1);
        let control = self.simulator(None).args(["--story", story, "--seeds", &seeds]).output()?;
        ensure!(control.status.success(), "seed {seed} fails with no mistake switched on");
        if let Some(other) = &mistake.beside {
            let seeds = format!("0..{}", SEEDS_BESIDE.max(seed + 1));
            let failures = |simulator: &mut Command| {
                let said = simulator.args(["--story", story, "--seeds", &seeds]).output()?.stdout;
                anyhow::Ok(
                    String::from_utf8_lossy(&said).lines().filter(|it| it.starts_with("seed ")).count(),
                )
            };
            let alone = failures(self.simulator(None).env("BESIDE", other))?;
            let both = failures(&mut self.simulator(Some(mistake)))?;
            ensure!(both > 2 * alone, "{both} of seeds {seeds} fail, and {alone} with only {other}");
        }
        Ok(seed)
    }

    /// A node's own assertion does not count: the mistake must reach a client, or leave the cluster stuck.
    fn failing_seed(&self, story: &str, mistake: &Mistake) -> Result<Option<u64>> {
        let threads = cores().min(THREADS_EACH).to_string();
        let mut sweep = self
            .simulator(Some(mistake))
            .args(["--story", story, "--seeds", SEEDS, "--threads", &threads])
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()?;
        let lines = BufReader::new(sweep.stdout.take().expect("it is piped")).lines();
        let seed = lines.map_while(Result::ok).find_map(|line| {
            let (seed, failure) = line.strip_prefix("seed ")?.split_once(": ")?;
            seed.parse().ok().filter(|_| !failure.starts_with("panic:"))
        });
        sweep.kill()?;
        let is_bad_usage = sweep.wait()?.code() == Some(2);
        ensure!(!is_bad_usage, "there is no story named {story}");
        Ok(seed)
    }
}
