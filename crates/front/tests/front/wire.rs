//! A client that sends exactly the messages it is told to, in the notation of [`lab::conversation::notation`].

use std::time::Duration;

use host::Stream;
use lab::conversation::notation::show;
pub use lab::conversation::notation::{encode, startup};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub struct Wire {
    stream: Box<dyn Stream>,
    pub cancel_key: Vec<u8>,
}

impl Wire {
    pub fn new(stream: impl Stream + 'static) -> Self {
        Self { stream: Box::new(stream), cancel_key: Vec::new() }
    }

    pub async fn log_in(stream: impl Stream + 'static) -> Self {
        let mut wire = Self::new(stream);
        wire.write(&startup(&["user", "postgres"])).await;
        assert!(wire.receive_until_ready(1).await.ends_with("K Z(I)"));
        wire
    }

    pub async fn write(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.unwrap();
    }

    pub async fn send(&mut self, requests: &str) {
        self.write(&encode(requests)).await;
    }

    async fn read(&mut self) -> std::io::Result<(u8, Vec<u8>)> {
        let (tag, length) = (self.stream.read_u8().await?, self.stream.read_u32().await?);
        let mut body = vec![0; length as usize - 4];
        self.stream.read_exact(&mut body).await.map(|_| (tag, body))
    }

    /// Every byte of the replies to so many requests.
    pub async fn receive_exactly(&mut self, mut requests: usize) -> Vec<String> {
        let mut replies = Vec::new();
        while requests > 0 {
            let (tag, body) = self.read().await.unwrap();
            requests -= usize::from(tag == b'Z');
            replies.push(format!("{}{}", char::from(tag), body.escape_ascii()));
        }
        replies
    }

    /// The next reply, or `closed`.
    pub async fn receive(&mut self) -> String {
        match tokio::time::timeout(Duration::from_secs(30), self.read()).await {
            Ok(Ok((tag, body))) => {
                if tag == b'K' {
                    self.cancel_key.clone_from(&body);
                }
                show(tag, &body)
            }
            Ok(Err(_)) => "closed".into(),
            Err(_) => "silent".into(),
        }
    }

    async fn receive_until(&mut self, mut is_last: impl FnMut(&[String]) -> bool) -> Vec<String> {
        let mut replies = vec![self.receive().await];
        while !is_last(&replies) && !matches!(&*replies[replies.len() - 1], "closed" | "silent") {
            replies.push(self.receive().await);
        }
        replies
    }

    /// Leaves out the acknowledgments and descriptions just before an error.
    pub async fn receive_until_ready(&mut self, times: usize) -> String {
        self.receive_without(&['1', '2', 'T', 'n'], times).await
    }

    /// Shows whether an error answers Parse, Bind or Execute. A failing statement's description is still left out.
    pub async fn receive_acknowledged(&mut self, times: usize) -> String {
        self.receive_without(&['T', 'n'], times).await
    }

    async fn receive_without(&mut self, before_error: &[char], times: usize) -> String {
        let is_ready = |reply: &&String| reply.starts_with('Z');
        let mut replies =
            self.receive_until(|replies| replies.iter().filter(is_ready).count() == times).await;
        for index in (1..replies.len()).rev() {
            if replies[index].starts_with('E') && replies[index - 1].starts_with(before_error) {
                replies.remove(index - 1);
            }
        }
        replies.join(" ")
    }

    /// As many replies as `expected` has.
    pub async fn receive_like(&mut self, expected: &str) -> String {
        match expected.rsplit(' ').next().unwrap().starts_with("Z(") {
            true => self.receive_until_ready(expected.matches("Z(").count()).await,
            false => self.receive_until(|replies| replies.join(" ").len() >= expected.len()).await.join(" "),
        }
    }

    pub async fn expect(&mut self, expected: &str) {
        assert_eq!(self.receive_like(expected).await, expected);
    }

    pub async fn check(&mut self, requests: &str, expected: &str) {
        self.send(requests).await;
        assert_eq!(self.receive_like(expected).await, expected, "after {requests}");
    }
}
