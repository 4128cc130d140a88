//! What the work that SQLite hands to us costs, per call:
//! `cargo run --release -p values --example costs`.

use std::{hint::black_box, time::Instant};

use values::{Cell, Env, Result, Type, operator};

/// The best of several runs, which is the one least disturbed by other programs.
fn measure<T>(what: &str, mut work: impl FnMut() -> T) {
    const CALLS: u32 = 100_000;
    let mut run = || {
        let start = Instant::now();
        (0..CALLS).for_each(|_| drop(black_box(work())));
        start.elapsed() / CALLS
    };
    println!("{:>6} ns  {what}", (0..9).map(|_| run()).min().unwrap_or_default().as_nanos());
}

fn main() -> Result<()> {
    let env = Env::default();
    for (ty, texts) in [(Type::Int8, ["123456", "1999"]), (Type::Numeric, ["1234.56", "19.99"])] {
        let add = operator("+", Some(ty), ty)?;
        let values = [ty.parse_text(texts[0], &env)?, ty.parse_text(texts[1], &env)?];
        let cells = values.each_ref().map(|value| ty.to_cell(value));
        measure(&format!("{ty}: add two cells, giving a cell"), || {
            let args = black_box(&cells).clone().map(|cell| ty.from_cell(cell).unwrap_or_default());
            add.call(&args, &env).map(|sum| black_box(ty.to_cell(&sum)) == Cell::Null)
        });
    }
    for (ty, texts) in [
        (Type::Numeric, ["1234.56", "1234.5"]),
        (Type::Interval, ["1 mon", "30 days 01:00:00"]),
        (Type::Jsonb, [r#"{"a": 1, "b": [1, 2]}"#, r#"{"a": 1, "b": [1, 3]}"#]),
    ] {
        let collation = ty.collation().expect("these types have one");
        measure(&format!("{ty}: compare by the collation"), || {
            collation.compare(black_box(texts[0]), texts[1])
        });
    }
    measure("numeric: compare by parsing both", || {
        let [left, right] = black_box(["1234.56", "1234.5"])
            .map(|text| Type::Numeric.parse_text(text, &env).unwrap_or_default());
        Type::Numeric.compare(&left, &right)
    });
    measure("text: compare bytes", || black_box("1234.56").cmp(black_box("1234.5")));
    for (ty, text) in [(Type::Date, "2026-01-31"), (Type::Timestamptz, "2026-01-31 23:59:59.5+00")] {
        let value = ty.parse_text(text, &env)?;
        measure(&format!("{ty}: read"), || ty.parse_text(black_box(text), &env));
        measure(&format!("{ty}: write"), || ty.to_text(black_box(&value), &env));
    }
    measure("pick an overload of =", || operator("=", Some(Type::Varchar), Type::Unknown));
    Ok(())
}
