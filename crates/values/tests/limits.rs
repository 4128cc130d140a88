//! Small inputs that ask for huge answers get an error, and huge numbers never panic.

use values::{Env, Result, SqlState, Type, Value, Zone, function};

fn call(name: &str, args: &[(Type, &str)]) -> Result<Value> {
    let env = Env::default();
    let values: Vec<_> = args.iter().map(|(ty, text)| ty.parse_text(text, &env)).collect::<Result<_>>()?;
    function(name, &args.iter().map(|(ty, _)| *ty).collect::<Vec<_>>())?.call(&values, &env)
}

#[test]
fn huge_answers_are_errors() {
    let (long, numbers) = ("a".repeat(100_000), ["1e131071"; 2000].join(","));
    let (text, most) = (|text| (Type::Text, text), (Type::Int4, "2147483647"));
    for result in [
        call("repeat", &[text("ab"), most]),
        call("lpad", &[text("a"), most]),
        call("replace", &[text(&long), text("a"), text(&long)]),
        call("regexp_replace", &[text(&long), text(""), text(&long), text("g")]),
        call("cardinality", &[(Type::Numeric.array().unwrap(), &format!("{{{numbers}}}"))]),
        call("jsonb_typeof", &[(Type::Jsonb, &format!("[{numbers}]"))]),
    ] {
        assert_eq!(result.err().map(|error| error.state), Some(SqlState::LIMIT_EXCEEDED));
    }
    let deep = "[".repeat(100_000) + &"]".repeat(100_000);
    assert_eq!(call("jsonb_typeof", &[(Type::Jsonb, &deep)]).unwrap_err().state, SqlState::TOO_COMPLEX);
}

#[test]
fn numbers_at_the_limits_never_panic() {
    let long = format!("1.{}1", "0".repeat(500));
    let numbers = ["9e131071", "-1e70000", "1e-16383", "0", "2147483647", "0.5", &long]
        .map(|text| (Type::Numeric, text));
    for left in numbers {
        for name in ["sqrt", "exp", "ln", "round", "ceil"] {
            let _ = call(name, &[left]).map(|value| Type::Numeric.to_text(&value, &Env::default()));
        }
        for right in numbers {
            for name in ["*", "/", "%", "^", "log"] {
                let _ = call(name, &[left, right]);
            }
        }
    }
}

#[test]
fn random_values_follow_the_seed() {
    let uuid = function("gen_random_uuid", &[]).unwrap();
    let draw = |seed| {
        let env = Env::new(0, Zone::UTC, seed);
        [(); 2].map(|()| uuid.call(&[], &env).unwrap())
    };
    assert_eq!(draw(1), draw(1));
    assert_ne!(draw(1)[0], draw(1)[1]);
    assert_ne!(draw(1), draw(1 + (1 << 100)));
    for byte in 0..32 {
        let mut env = Env::new(0, Zone::UTC, 1);
        env.secret[byte] = 1;
        assert_ne!(draw(1)[0], uuid.call(&[], &env).unwrap());
    }
}

/// Once a statement has been stopped, long arithmetic gives zeros, whose logarithm once overflowed a scale.
#[test]
fn logarithms_and_powers_may_be_stopped_at_any_step() {
    let numbers = ["12345678901234567890123456789", "0.000000000000000000000000000007", "2.5"];
    for (number, steps) in numbers.into_iter().flat_map(|number| (0..200).map(move |steps| (number, steps))) {
        for (name, count) in [("ln", 1), ("log", 1), ("sqrt", 1), ("exp", 1), ("log", 2), ("^", 2), ("/", 2)]
        {
            let _account = account::Account::open(account::Terms {
                steps: Some(steps),
                stop: None,
                memory_bytes: 1 << 20,
                scratch_bytes: 0,
                reservation: None,
            });
            let function = account::unstoppable(|| function(name, &[Type::Numeric; 2][..count])).unwrap();
            let value = account::unstoppable(|| Type::Numeric.parse_text(number, &Env::default())).unwrap();
            let _ = function.call(&vec![value; count], &Env::default());
        }
    }
}
