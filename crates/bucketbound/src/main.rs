//! The command line: one module per command, and what every command needs from its process.

mod process;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A distributed SQL database whose only durable store is one S3 bucket.
#[derive(Parser)]
#[command(name = "bucketbound", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    process: process::Args,
}

#[derive(Subcommand)]
enum Command {}

impl Command {
    async fn run(self) -> anyhow::Result<()> {
        match self {}
    }
}

fn main() -> ExitCode {
    let Cli { command, process } = Cli::parse();
    match process.run(command.run()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
