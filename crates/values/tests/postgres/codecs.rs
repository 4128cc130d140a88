//! Input, output, cells and casts.

use std::cmp::Ordering;

use values::{
    Cell, Coercion, Env, Function, Native, SqlError, SqlState, Type, Typmod, Value, can_cast, cast,
};

use crate::{
    oracle::{Oracle, ZONES, literal, random, scaled, type_name},
    samples::{Argument, edges, mutate, spelling},
};

pub fn types() -> Vec<Type> {
    Type::all().filter(|ty| !matches!(ty, Type::Unknown | Type::Void)).collect()
}

#[tokio::test]
async fn text_is_read_and_written_as_postgres_does() {
    let (mut oracle, mut random) = (Oracle::start().await, random());
    for zone in ZONES {
        oracle.set_zone(zone).await;
        for ty in types() {
            let mut texts: Vec<_> = edges(ty).split(';').map(str::to_owned).collect();
            for _ in scaled(if ty.is_array() { 10 } else { 100 }) {
                let text = spelling(&mut random, ty);
                texts.extend([mutate(&mut random, &text), text]);
            }
            for text in texts {
                let ours = ty.parse_text(&text, &oracle.env).map(|value| (ty, value));
                oracle.claim(ty.element().map_or(ty.name(), |_| "array"), &literal(Some(&text), ty), ours);
            }
        }
    }
    oracle.finish().await;
}

#[tokio::test]
async fn binary_is_read_and_written_as_postgres_does() {
    let (mut oracle, mut random) = (Oracle::start().await, random());
    for ty in types() {
        let found = oracle.ask(&format!("SELECT typsend FROM pg_type WHERE oid = {}", ty.oid())).await;
        let send = found.unwrap()[0][0].clone().unwrap();
        for _ in scaled(200) {
            let Argument { value, sql } = Argument::of(&mut random, ty, &oracle.env);
            let mut bytes = Vec::new();
            ty.write_binary(&value, &mut bytes);
            if !value.is_null() {
                let back = ty.read_binary(&bytes, &oracle.env).unwrap();
                assert_eq!(format!("{back:?}"), format!("{value:?}"));
                oracle.claim(ty.name(), &format!("{send}({sql})"), Ok((Type::Bytea, bytes.into())));
            }
        }
    }
    oracle.finish().await;
}

#[test]
fn damaged_binary_input_never_panics() {
    let (env, mut random) = (Env::default(), random());
    for ty in types() {
        for _ in scaled(20) {
            let mut bytes = Vec::new();
            ty.write_binary(&Argument::of(&mut random, ty, &env).value, &mut bytes);
            for at in 0..bytes.len() {
                for damaged in [
                    bytes[..at].to_vec(),
                    [&bytes[..at], &[0x7f], &bytes[at + 1..]].concat(),
                    [&bytes[..at], &[0xff], &bytes[at + 1..]].concat(),
                ] {
                    let _ = ty.read_binary(&damaged, &env).map(|value| ty.to_text(&value, &env));
                }
            }
        }
    }
}

/// The operators are held to PostgreSQL's order elsewhere. This holds the cells to theirs.
#[test]
fn cells_keep_values_and_sort_as_they_do() {
    let (env, mut random) = (Env::default(), random());
    for ty in types() {
        for _ in scaled(2000) {
            let [left, right] = [(); 2].map(|()| Argument::of(&mut random, ty, &env).value);
            let sent: Value = postcard::from_bytes(&postcard::to_stdvec(&left).unwrap()).unwrap();
            assert_eq!(format!("{:?}", ty.from_cell(ty.to_cell(&sent)).unwrap()), format!("{left:?}"));
            let order = match (ty.to_cell(&left), ty.to_cell(&right)) {
                _ if !ty.is_ordered() || left.is_null() || right.is_null() => continue,
                (Cell::Integer(left), Cell::Integer(right)) => left.cmp(&right),
                (Cell::Real(left), Cell::Real(right)) => left.partial_cmp(&right).unwrap(),
                (Cell::Blob(left), Cell::Blob(right)) => left.cmp(right),
                (Cell::Text(left), Cell::Text(right)) => {
                    ty.collation().map_or(left.cmp(&right), |by| by.compare(&*left, &*right).unwrap())
                }
                (Cell::Real(_), Cell::Text(_)) => Ordering::Less,
                (Cell::Text(_), Cell::Real(_)) => Ordering::Greater,
                cells => panic!("{cells:?} are of different kinds"),
            };
            assert_eq!(order, ty.compare(&left, &right), "{left:?} and {right:?}");
        }
    }
}

#[tokio::test]
async fn casts_give_postgres_answers() {
    let (mut oracle, mut random) = (Oracle::start().await, random());
    oracle.set_zone(ZONES[1]).await;
    let modified = "numeric(12,2) numeric(3) numeric(2,-1) numeric(2,4) varchar(3) bpchar(3) varchar(2)[] time(0) timestamp(2) timestamptz(0) interval(1)";
    let modified = modified.split(' ').map(|sql| {
        let [name, numbers, brackets] = sql.split(['(', ')']).collect::<Vec<_>>()[..] else { unreachable!() };
        let ty = Type::from_name(&format!("{name}{brackets}")).unwrap();
        let numbers: Vec<_> = numbers.split(',').map(|number| number.parse().unwrap()).collect();
        (sql.to_owned(), ty, ty.typmod(&numbers).unwrap())
    });
    let targets = types().into_iter().map(|ty| (type_name(ty), ty, Typmod::NONE)).chain(modified);
    for (table, (target, to, typmod)) in targets.enumerate() {
        oracle.ask(&format!("CREATE TABLE t{table} (x {target})")).await.unwrap();
        for from in types() {
            let plain = can_cast(from, to, Coercion::Explicit) && !from.is_array() && !to.is_array();
            for _ in if plain { scaled(40) } else { 0..1 } {
                let Argument { value, sql } = Argument::of(&mut random, from, &oracle.env);
                let run = |context, env: &Env| {
                    let cast = Function::from_symbol(&cast(from, to, typmod, context)?.symbol()).unwrap();
                    let result = cast.call(std::slice::from_ref(&value), env)?;
                    if cast.native == Some(Native::Identity) {
                        assert_eq!(from.to_cell(&value), to.to_cell(&result));
                    }
                    Ok((to, vec![result]))
                };
                let kind = format!("{from} to {target}");
                let explicit = run(Coercion::Explicit, &oracle.env);
                oracle.claim_rows(&kind, &format!("SELECT {sql}::{target} x"), explicit);
                let assigned = match can_cast(from, to, Coercion::Assignment) {
                    true => run(Coercion::Assignment, &oracle.env),
                    false => Err(SqlError::new(SqlState::DATATYPE_MISMATCH, "")),
                };
                let insert = format!("INSERT INTO t{table} VALUES ({sql}) RETURNING x");
                oracle.claim_rows(&kind, &insert, assigned);
            }
        }
    }
    oracle.finish().await;
}
