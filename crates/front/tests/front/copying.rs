//! COPY FROM stores the rows of its file, or fails.

use crate::{scripts::both, wire::encode};

const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

fn binary(flags: u8, rest: &[u8]) -> Vec<u8> {
    [SIGNATURE, &[0, flags, 0, 0, 0, 0, 0, 0], rest].concat()
}

/// Each file is sent whole, and a byte at a time.
#[tokio::test]
async fn a_file_gives_the_rows_that_it_gives_in_postgres() {
    const ROW: &[u8] = b"\0\x01\0\0\0\x01a\xff\xff";
    let lines: &[&[u8]] = &[
        b"a\rb\rc\r",
        b"a\r\nb\r\nc",
        b"a\r",
        b"\r\r",
        b"a\nb\r\n",
        b"a\nb\rc\n",
        b"a\r\nb\nc\r\n",
        b"a\r\nb\rc\r\n",
        b"a\r\nb\r",
        b"a\rb\nc\r",
        b"a\\\r\nb\n",
        b"\"a\r\n\"\rb\r",
        b"a\n\\.\nb\r",
        b"a\r\\.\rb\r",
        b"a\r\n\\.\r\n",
        b"a\\.b\n",
        b"\\.b\n",
        b"a\\\\.\n",
        b"a\nb\\",
        // UTF-16 as psql sends it, cut at each zero byte, and as a driver does, with and without its mark.
        b"\xff\xfea",
        b"\xff\xfea\0\n\0b\0\n\0",
        b"a\0",
        b"caf\xe9\nb\n",
        b"h\n\xc3\"\"\xa9\n",
    ];
    let options = ["text", "csv", "csv, HEADER"];
    let mut cases =
        Vec::from_iter(options.iter().flat_map(|it| lines.iter().map(|data| ("a text", *it, data.to_vec()))));
    let files = [binary(0, ROW), binary(0, ROW).repeat(2), binary(0, &ROW[..7]), binary(2, ROW), Vec::new()];
    cases.extend(files.map(|data| ("a text", "binary", data)));
    const GENERATED: &str = "a text GENERATED ALWAYS AS ('x') STORED";
    cases.extend([
        ("a text", "csv", b"a\n\\.".into()),
        (GENERATED, "text", b"\n\n".into()),
        (GENERATED, "binary", binary(0, b"\0\0\0\0\xff\xff")),
    ]);

    let (_server, _postgres, mut wires) = both().await;
    for (column, format, data) in cases {
        for size in [data.len().max(1), 1] {
            let mut requests =
                encode(&format!("Q CREATE TABLE u ({column}) | Q COPY u FROM STDIN (FORMAT {format})"));
            for piece in data.chunks(size) {
                requests.extend([b"d", &(piece.len() as u32 + 4).to_be_bytes()[..], piece].concat());
            }
            requests.extend(encode("c | Q SELECT a FROM u ORDER BY a COLLATE \"C\" | Q DROP TABLE u"));
            let mut replies = Vec::new();
            for wire in &mut wires {
                wire.write(&requests).await;
                replies.push(wire.receive_until_ready(4).await);
            }
            assert_eq!(replies[0], replies[1], "{format}: {}", data.escape_ascii());
        }
    }
}
