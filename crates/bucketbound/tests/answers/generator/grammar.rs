//! What each kind of value can be made from. In a form, `#n` is an expression of kind `n`, `#_` is
//! one of the form's own kind, and `#?` is one of any kind, the same throughout the form.

use super::Kind;

/// The type's name, and literals for it.
pub fn literals(kind: Kind) -> (&'static str, &'static str) {
    match kind {
        'i' => ("int", "0;1;1;2;2;3;4;5;7;10;-1;-3;12;100"),
        'n' => ("numeric", "0.0;1.0;1.00;1.5;2.50;2.5;-0.5;0.1;0.2;19.99;1.005;10.00;9.0;-12.345;100.000"),
        'f' => ("float8", "0.1;0.5;1;2;-1.5;2.5;100;1e-3"),
        't' => ("text", ";a;b;A;ab;abc;Abc;a b;ab ;é;10;9;it's;%;a_c;zebra"),
        'c' => ("char(4)", ";a;a ;ab;B;abcd"),
        'b' => ("boolean", "true;false"),
        'd' => ("date", "2026-01-31;2026-02-28;2024-02-29;2026-03-08;2025-12-31;1999-12-31"),
        's' => (
            "timestamp",
            "2026-01-31 00:00:00;2026-01-31 23:59:59.5;2026-03-08 02:30:00;2024-02-29 12:00:00;1999-12-31 23:00:00",
        ),
        'z' => (
            "timestamptz",
            "2026-01-31 00:00:00+00;2026-01-30 19:00:00-05;2026-11-01 05:30:00+00;2026-03-07 12:00:00;2025-12-31 23:30:00+01",
        ),
        'p' => ("interval", "1 day;24 hours;1 mon;30 days;-1 mon;90 minutes;1 year 2 days;0"),
        'u' => (
            "uuid",
            "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11;00000000-0000-0000-0000-000000000001;12345678123412341234123456789012",
        ),
        'y' => ("bytea", r"\x;\x00;\x61;\xff01;ab"),
        'j' => ("jsonb", r#"{};[];1;"a";null;[1, "a"];{"a": 1};{"b": [2, 10], "a": "x"};{"a": {"b": true}}"#),
        'a' => ("int[]", "{};{1};{1,2,3};{2,NULL};{10,2};{3,3}"),
        _ => unreachable!("there is no kind {kind}"),
    }
}

/// Forms that give any kind.
pub const GENERIC: &str = "coalesce(#_, #_); nullif(#_, #_); greatest(#_, #_); least(#_, #_, #_);
    CASE WHEN #b THEN #_ ELSE #_ END; CASE WHEN #b THEN #_ WHEN #b THEN #_ END; CASE #? WHEN #? THEN #_ ELSE #_ END";

pub fn forms(kind: Kind) -> &'static str {
    match kind {
        'i' => {
            "(#i + #i); (#i - #i); (#i * #i); (#i + #i * #i - #i); (#i / nullif(#i, 0)); (#i % 3); (- #i); abs(#i); (#i & #i);
             length(#t); length(#c); position(#t IN #t); #n::int; CAST(#f AS bigint); #b::int; (#d - #d); cardinality(#a); (#a)[#i];
             extract(month FROM #d)::int; array_length(#a, 1); octet_length(#y); #i::bigint"
        }
        'n' => {
            "(#n + #n); (#n - #i); (#n * #n); (#i * #n); (#n / nullif(#n, 0)); (#n / 4); (#n % 2); (- #n); abs(#n); round(#n); round(#n, 1);
             trunc(#n, 2); ceil(#n); floor(#n); #i::numeric; #n::numeric(14,2); #f::numeric; extract(epoch FROM #p); extract(year FROM #z);
             coalesce(#n, #i); CASE WHEN #b THEN #i ELSE #n END"
        }
        'f' => "(#f + #f); (#f - #n); abs(#f * #i); (#f / 3); #n::float8; #i::double precision; sqrt(abs(#f)); date_part('day', #s)",
        't' => {
            "(#t || #t); (#t || #i); (#t || #i + #i); upper(#t); lower(#t); substring(#t FROM #i FOR 2); substr(#t, 2); trim(#t);
             trim(LEADING 'a' FROM #t); replace(#t, #t, #t); left(#t, #i); lpad(#t, 5, '*'); concat(#t, #n, #b); #?::text; #t::varchar(2);
             md5(#t); to_char(#s, 'YYYY-MM'); (#j ->> 'a'); jsonb_typeof(#j); array_to_string(#a, ','); split_part(#t, ' ', 1); encode(#y, 'hex')"
        }
        'c' => "#t::char(4); #c::char(4)",
        'b' => {
            "(#? = #?); (#? = #?); (#? <> #?); (#? < #?); (#? >= #?); (#i = #i); (#i < #n); (#n = #i); (#f > #n); (#t = #c); (#d <= #s);
             (#z > #d); (#s = #z); (#b AND #b); (#b OR #b); (#b OR #b AND NOT #b); (NOT #b); (#? IS NULL); (#? IS NOT NULL); (#b IS TRUE);
             (#b IS NOT FALSE); (#b IS UNKNOWN); (#? IS DISTINCT FROM #?); (#? IS NOT DISTINCT FROM #?); (#? BETWEEN #? AND #?);
             (#i NOT BETWEEN #n AND #i); (#? IN (#?, #?)); (#? NOT IN (#?, #?, #?)); (#i IN (#n, #i)); (#c IN (#t, #t)); (#t IN (#c, #t, #t)); (#t LIKE #t); (#t LIKE 'a%');
             (#t NOT ILIKE '_B%'); (#t ~ '^[a-z]+$'); (#i = ANY (#a)); (#i <> ALL (#a)); (#n > ANY (#a)); (#t = ANY (ARRAY[#t, #t]));
             (#j @> #j); (#j ? 'a'); (#a && #a); ((#i, #t) < (#i, #t)); ((#n, #b) = (#n, #b)); ((#i, #n) IN ((#i, #n), (#i, #n)))"
        }
        'd' => "(#d + #i::int); (#d - 30); #s::date; #z::date; (#d + #p)::date; date_trunc('month', #d)::date",
        's' => "(#s + #p); (#d + #p); (#s - #p); #d::timestamp; date_trunc('day', #s); (#z AT TIME ZONE 'Asia/Tokyo'); #s::timestamp(0); coalesce(#s, #d)",
        'z' => "(#z + #p); (#z - #p); #s::timestamptz; date_trunc('month', #z); (#s AT TIME ZONE 'UTC')",
        'p' => "(#p + #p); (- #p); (#p * #i); (#s - #s); (#z - #z); age(#s, #s); justify_hours(#p)",
        'u' => "md5(#t)::uuid",
        'y' => "(#y || #y); substring(#y FROM 2)",
        'j' => "(#j -> 'a'); (#j -> 0); (#j || #j); to_jsonb(#t::text); jsonb_build_object('a', #i, 'b', #t); jsonb_build_array(#b, #d)",
        // Through text, since a slice of PostgreSQL's may claim in binary to have nulls that it has not.
        'a' => "ARRAY[#i, #i]::int[]; (#a || #a); array_append(#a, #i::int); (#a)[1:2]::text::int[]",
        _ => unreachable!("there is no kind {kind}"),
    }
}

/// Forms that may well fail. They are rare, since one failing row hides all the others.
pub const RISKY_INTEGERS: &str =
    "(#i / #i); (#i * 2147483647); #t::int; (#i * 10000)::smallint; (#i + 9223372036854775800)";

/// For chains of operators without brackets. `#` is a chain of numbers.
pub const PREFIXES: &str = ";;;;;;;;;;;;;;;;;;;;-;-;-;+;~;@";
pub const INFIXES: &str = "+;+;-;-;*;*;/;%;^;&;|;#;<<;>>";
pub const TESTS: &str = "# < #; # = #; NOT # = #; # BETWEEN # AND #; # IN (#, #); (# IS DISTINCT FROM #); # IS NULL;
    true = # IN (#); true = # BETWEEN # AND #; 'a' || # LIKE 'a' || #; # = ANY (ARRAY[#]); (true IS DISTINCT FROM # < #)";
pub const SUFFIXES: &str = ";;;;IS TRUE;IS NOT NULL;ISNULL";

/// For windows: their frames, and the functions that fetch a value from another row.
pub const FRAMES: &str = ";;ROWS 2 PRECEDING;ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING;
    ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING;ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING;GROUPS 1 PRECEDING";
pub const NEIGHBOURS: &str =
    "lag(#_);lead(#_, 2);lag(#_, 1, #_);first_value(#_);last_value(#_);nth_value(#_, 2)";

/// In an aggregate, `#=` is an expression of its own kind with one spelling, and `#>` a total order.
pub fn aggregates(kind: Kind) -> &'static str {
    match kind {
        'i' => {
            "count(*); count(#?); count(DISTINCT #?); sum(#i::int); sum(DISTINCT #i::int); min(#i); max(#i)"
        }
        'n' => "sum(#n); avg(#n); avg(#i); sum(#i::bigint); min(#=); max(#=); var_pop(#i)",
        't' => "min(#t); max(#t); string_agg(#t, ',' #>)",
        'b' => "bool_and(#b); bool_or(#b)",
        'p' => "sum(#p); max(#=)",
        'j' => "jsonb_agg(#i #>); jsonb_agg(#t #>)",
        'a' => "array_agg(#i::int #>); min(#a)",
        'u' | 'y' => "",
        _ => "min(#=); max(#=)",
    }
}

/// Makes equal values look the same.
pub fn one_spelling(kind: Kind, sql: &str) -> String {
    match kind {
        'n' => format!("round({sql}::numeric, 3)"),
        'c' => format!("{sql}::char(4)"),
        'p' => format!("justify_interval({sql})"),
        'f' => format!("({sql} + 0::float8)"),
        _ => sql.into(),
    }
}
