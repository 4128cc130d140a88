//! A command that runs beside its test, and how it ended.

use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::{
    io::AsyncReadExt,
    process::{Child, Command},
    time::timeout,
};

use super::SECOND;

pub struct Run(pub Child);

impl Run {
    pub fn start(command: &mut Command) -> Self {
        Self(command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap())
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.0.id().unwrap() as i32).unwrap(), signal).unwrap();
    }

    /// Reads its standard error up to this text.
    pub async fn until_it_says(&mut self, text: &str) {
        let (stderr, mut said) = (self.0.stderr.as_mut().unwrap(), Vec::new());
        while !said.ends_with(text.as_bytes()) {
            let byte = timeout(120 * SECOND, stderr.read_u8()).await.ok().and_then(Result::ok);
            if byte.is_none() {
                self.0.kill().await.ok();
                self.0.stdout.take().unwrap().read_to_end(&mut said).await.ok();
                panic!("{text:?} is not in:\n{}", String::from_utf8_lossy(&said));
            }
            said.extend(byte);
        }
    }

    pub async fn kill(mut self) {
        self.0.kill().await.unwrap();
    }

    pub async fn ended(self) -> Ended {
        let output = timeout(300 * SECOND, self.0.wait_with_output()).await.expect("it hangs").unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Ended { code: output.status.code(), stdout, stderr }
    }
}

#[derive(Debug)]
pub struct Ended {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ended {
    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "{}{}", self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub fn says(self, text: &str) -> Self {
        let printed = format!("{}{}", self.stdout, self.stderr);
        assert!(printed.contains(text), "{text:?} is not in:\n{printed}");
        self
    }

    pub fn json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap()
    }
}
