//! Mutated conversations. Whatever arrives, the connection ends when its input does, without a panic.

use std::time::Duration;

use lab::fuzz;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::io::AsyncWriteExt;

use crate::{
    Server,
    wire::{encode, startup},
};

fn mutate(bytes: &mut Vec<u8>, random: &mut impl Rng) {
    let at = random.random_range(0..bytes.len());
    match random.random_range(0..8) {
        0 => drop(bytes.splice(at..at, bytes[random.random_range(0..=at)..=at].to_vec())),
        1 => drop(bytes.drain(at + 1..bytes.len().min(at + random.random_range(1..9)))),
        2..5 => bytes[at] = *b"\0\0\x01\x02\xff\x7f'\"$;(SPBDECQHdcf".choose(random).unwrap(),
        _ => bytes[at] ^= 1 << random.random_range(0..8),
    }
}

#[tokio::test]
async fn mutated_messages() {
    let lines = include_str!("conversations.txt").lines().filter_map(|line| line.strip_prefix("> "));
    let mut corpus: Vec<_> = lines.map(encode).collect();
    let binary_row = b"d\0\0\0\x23PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x04\0\0\0\x09\xff\xff";
    corpus.push([&encode("Q COPY t FROM STDIN BINARY")[..], binary_row, &encode("c")].concat());
    let (server, _) = Server::with_table().await;
    let options = "-c statement_timeout=1s";
    let greeting = startup(&["user", "postgres", "database", "m1", "options", options]);

    let random = &mut SmallRng::seed_from_u64(fuzz::seed(1));
    for _ in fuzz::rounds(10_000) {
        let first = random.random_range(0..corpus.len());
        let mut parts = vec![greeting.clone()];
        parts.extend(corpus.iter().cycle().skip(first).take(random.random_range(1..12)).cloned());
        for _ in 0..random.random_range(1..5) {
            let part = random.random_range(0..parts.len());
            mutate(&mut parts[part], random);
        }
        let input = parts.concat();
        let (mut stream, serving) = server.accept();
        stream.write_all(&input).await.unwrap();
        stream.shutdown().await.unwrap();
        let ended = tokio::time::timeout(Duration::from_secs(60), async {
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.unwrap();
            serving.await
        });
        assert!(matches!(ended.await, Ok(Ok(()))), "on {}", input.escape_ascii());
        assert_eq!(account::all_panics(), 0, "on {}", input.escape_ascii());
        server.databases.take_calls();
    }
}
