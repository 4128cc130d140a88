//! The command line for maintaining the deliberate mistakes.

use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use mistakes::{Mistake, Patched};

const USAGE: &str = "usage: cargo run -p mistakes -- COMMAND

  list                 Every mistake, and the story or test that catches it
  apply                Check that every edit applies
  check                And that the result compiles
  build                Build the simulator with the mistakes in it
  catch [NAME...]      Check that these mistakes, or all, are caught
  run NAME [ARG...]    Run the simulator with one mistake, and arguments such as --seed 7";

fn main() -> ExitCode {
    run().unwrap_or_else(|error| {
        eprintln!("{error:#}");
        ExitCode::FAILURE
    })
}

fn run() -> Result<ExitCode> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let args: Vec<_> = args.iter().map(String::as_str).collect();
    let mut all = mistakes::all()?;
    match args[..] {
        ["list"] => all.iter().for_each(|it| println!("{:24}{} ({})", it.name, it.description, it.catcher())),
        ["apply"] => drop(Patched::write(&all)?),
        ["check"] => Patched::write(&all)?.check()?,
        ["build"] => drop(Patched::write(&all)?.build()?),
        ["catch", ref names @ ..] => {
            names.iter().try_for_each(|name| named(&all, name).map(drop))?;
            let programs = Patched::write(&all)?.build()?;
            all.retain(|it| names.is_empty() || names.contains(&&*it.name));
            mistakes::for_each(&all, |it| {
                let by = programs.catch(it)?.map_or("its test".into(), |seed| format!("seed {seed}"));
                println!("{:24}caught by {by}", it.name);
                Ok(())
            })?;
        }
        ["run", name, ref rest @ ..] => {
            let mistake = named(&all, name)?;
            let mut simulator = Patched::write(&all)?.build()?.simulator(Some(mistake));
            if !rest.contains(&"--story") {
                simulator.args([
                    "--story",
                    mistake.story.as_deref().context("it has no story: name one with --story")?,
                ]);
            }
            return Ok(ExitCode::from(u8::from(!simulator.args(rest).status()?.success())));
        }
        _ => bail!(USAGE),
    }
    Ok(ExitCode::SUCCESS)
}

fn named<'a>(all: &'a [Mistake], name: &str) -> Result<&'a Mistake> {
    all.iter().find(|it| it.name == name).with_context(|| format!("no mistake is named {name}: try `list`"))
}
