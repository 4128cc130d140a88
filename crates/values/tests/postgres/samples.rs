//! Arguments to try: the edges of each type, and random values between them.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use values::{Env, Type, Value};

use crate::oracle::literal;

/// Ways to write a value of the type, good and bad, between semicolons.
pub fn edges(ty: Type) -> &'static str {
    match ty {
        Type::Bool => "t;f;true;FALSE; yes ;no;on;of;o;1;0;tr;2;",
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => {
            "0;1;-1;2;3;7;-7;+12; 31 ;64;100;32767;-32768;32768;\
             -2;8;12;13;24;32;59;60;63;127;128;255;256;1000;-1000;2001;55296;65536;1114111;1114112;-2147483647;\
             2147483647;-2147483648;2147483648;4294967295;\
             9223372036854775807;-9223372036854775808;9223372036854775808;1.5;1e3;12abc;;-"
        }
        Type::Numeric | Type::Float4 | Type::Float8 => {
            "0;-0;0.00;1;1.0;-1;0.5;-0.5;1.5;2.5;-2.5;2;10;10.00;0.1;0.2;1.005;19.99;.5;5.;1e3;1E-3;1.50e+2;9999;10000;\
             0.0001;0.00009999;1.1;0.9;1.00000001;32767.5;2147483647.5;9223372036854775807.4;9223372036854775808;1e23;\
             12345678901234567890.123456789;1e15;1e-5;123456789012345;1e38;1e-45;1e308;1e-320;1e400;NaN;Infinity;-inf;1e;.;abc; 1 ;1e200000;1e-20000;\
             +inf;nan1;+.5e+1;0x10;1_0;3;-3;0.49999999999999994;59.9999999;60;90;180;709.8;-745.2;1e-308;5e-324;3.4028235e38;\
             16777217;9007199254740993;-32768.5;-2147483648.5;-9223372036854775808.5;999.995;-0.004;1e1000;1e-1000;0e-30;5.684341886080802e-14;1.5474251e26;1.00000000000000000001"
        }
        Type::Bytea => r"\x;\x00ff;\xDEADbeef;\x61 62;abc;a\\b;\001\377;\x1;\xzz;\9;é;",
        Type::Uuid => {
            "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11;A0EEBC999C0B4EF8BB6D6BB9BD380A11;{a0eebc99-9c0b4ef8-bb6d6bb9-bd380a12};\
             12345678123412341234123456789012;00000000-0000-0000-0000-000000000000;a0eebc99;"
        }
        Type::Date | Type::Timestamp | Type::Timestamptz => {
            "2026-01-31;2024-02-29;2026-02-29;2026-12-31 23:59:59.999999;2026-01-31T12:00:00Z;2026-01-31 12:00+05:30;2026-1-5 1:2:3;\
             2026-01-31 12:00:00 -0800;2026-01-31 +01;2026-03-08 02:30;2026-11-01 01:30;2026-11-01 05:30+00;2018-11-04;2018-02-17 23:30;\
             2026-06-30 23:59:60;2026-01-31 24:00;2026-01-31 12:00:00.1234565;2026-01-31 11:59 PM;2026-07-01 12:00 EST;\
             2026-07-01 12:00 Europe/Paris;20260131;1/31/2026;31/1/2026;January 31, 2026;31 Jan 2026;31-jan-2026 10:00;2026/01/31;\
             2000-01-01;1999-12-31 23:59:59.5;1970-01-01;2021-01-03;2020-12-31;1883-11-18 12:00;0001-01-01;0001-12-31 BC;0044-03-15 12:00 BC;\
             4714-11-24 BC;4714-11-23 BC;0000-01-01;10000-07-01;294276-12-31 23:59:59;294277-01-01;5874897-12-31;epoch;infinity;-infinity;\
             2026-13-01;2026-01-31 25:00;2026-01-31 12:00+16;\
             2026-01-31 12:00+15:59:59;2026-01-31 23:59:60.5;2026-01-31 24:00:01;2026-01-31 00:00 AM;2026-01-31 13:00 AM;26-01-31;1/2/69;1/2/70;\
             2026-031;2026.031;J2451545;20260131T120000;260131;Sat Jan 31 12:00:00 2026;Sat, 31 Jan 2026 12:00:00 GMT;Mon Feb 10 17:32:01.5 1997 PST;20260131 120000+02;\
             2026-01-31 12:00 zulu;2026-01-31 12:00 UTC+3;\
             2026-01-31 12:00 Mars/Olympus;2026-01-31 AD;0004-02-29 BC;0005-02-29 BC;1900-02-29;1582-10-10;0099-12-31;1000-01-01;2001-01-01;\
             9999-12-31 23:59:59.9999995;294276-12-31 23:59:59.9999999;294247-01-10 04:00:54.775807;+infinity;5874898-01-01;\
             soon;"
        }
        Type::Bit | Type::Varbit => {
            ";0;1;101;010;b1100;0011;xFf;X0a1;xffffffff;x8000000000000001;x10000000000000000;12;xg"
        }
        Type::Inet | Type::Cidr => {
            "10.0.0.1;10.0.0.0/8;10.0.0.1/8;10.1.0.0/16;10.0.0.0/32;9.255.255.255;0.0.0.0/0;255.255.255.255;224.0.0.0;192.168.1.0/24;\
             ::;::1;::/0;::1.2.3.4;::ffff:1.2.3.4;::2;1:0:0:2:0:0:3:4;2001:DB8::/32;2001:db8::1/64;1:2:3:4:5:6:7:0;1:2:3:4:5:6:7::;\
             10/8;10.1;010.0.0.1;1.2.3.256;1.2.3.4/33;::1/129;1.2.3.4/;1.2.3.4/+8; 1.2.3.4;1::2::3;host;"
        }
        _ if ty.subtype().is_some() => {
            r#"empty; EMPTY ;(,);[,];[1,);(,2];[1,1];[1,1);(1,2);[1,3);(1.0,3.00];[3,5];[2,1];["1", 2);["",2];[1,2;[1,2,3];1,2;[1,2)x;
             [\1,"2""");[0,2147483647];[NaN,NaN];[2026-01-01,2026-02-01);["2026-01-15 12:00+02",infinity];(-infinity,2026-02-01];
             (2026-01-31,2026-02-01);[2026-02-01,);[infinity,infinity];[2026-01-01,5874897-12-31];"#
        }
        Type::Time => {
            "00:00;12:00:00;23:59:59.999999;24:00;1:2:3.5;04:05 PM;12:30 am;13:00 pm;04:05:06+02;04:05:06Z;2026-01-31 10:00;25:00;allballs;24:00:00.000001;23:59:60;23:59:59.9999999;12:60;1200;120000;T12:00;12:00 Europe/Paris;12:00:00.;1:2.5;noon;"
        }
        Type::Interval => {
            "0;1 day;24 hours;1 mon;30 days;-1 month;1 year;1 year 2 mons -3 days +04:05:06.7;-1 day 02:00;1.5 months;1.5 weeks;0.1 years;\
             @ 1 hour ago;90 minutes;1 2:03:04;-01:30;100:00:00;1-2;-1-2 3 4:05;P1Y2M3DT4H5M6.5S;PT0.5H;P-1W;1h30m;1 d;2.5;1 ms 1 us;\
             1 century 1 decade;1 day 1 day;1 quarter;178000000 years;2147483647 days;2147483648 days;2562047788 hours;1 day, 2 hours;1 month - 1 day;1:60;\
             2147483648 months;-2147483648 months;-2147483648 days;179000000 years;1 decade 2147483647 years;2147483647 weeks;\
             9223372036854775807 us;-9223372036854775808 us;-2147483648 days ago;P.5Y;P1.5Y0.5M;P0001-02-03T04:05:06;P1;PT;PT1e2S;\
             1 us;-1 us;0.0000005 s;1 mon -30 days;-1 mon 1 day -1 s;1 day -24 hours;25:00;1:2.5;1 day ago ago;infinity;\
             day;"
        }
        Type::Json | Type::Jsonb => {
            r#"null;true;false;0;1;1.0;-1.50;1e2;"a";"";"é\n\"\u00e9";"\ud83d\ude00";"\ud83d";[];{};[1];[[]];[1, "a", null];[ "b","a" ,[1,2],{"a":1}];
             {"a":1};{"a": null};{"b":2,"a":1,"a":3};{"aa":1, "b":{"a":[1,2,{"b":null}]}};{"a":{"b":"c"},"1":true}; [1.00] ;{"a"};[1,];01;
             "\u0000";{"\u0000":1};"\u001f\u007f\/\b";1e1000;1e-1000;-0;1E+2;1.;-;tru;9223372036854775808;0.5;{"":{"":[]}};
             [null,{"a":null},[null]];{"é":1,"z":2,"ab":3};[[1,[2,[3]]],1,1];{"0":[0],"-1":1};1 2;'a';"#
        }
        Type::Lsn => {
            "0/0;0/1;16/B374D848;1/0;7fffffff/FFFFFFFF;00000001/00000002;1;1/;/1;+1/1; 1/1;123456789/0;x"
        }
        Type::Xid8 => "0;1;42;9223372036854775807",
        Type::Money => {
            "0;1;-1;$1,234.50;-$0.01;($5);$-5;12.345;12.344;.5;1.;1,2,3; 7 $;7-;+ $ 3;92233720368547758.07;92233720368547758.08;-92233720368547758.08;\
             1e3;$;x;1.2.3;1.00,5;"
        }
        Type::JsonPath => {
            r#"$;strict $;$.a;strict $.a;lax $.a.b;$.*;strict $.*;$[*];strict $[*];$[0];strict $[1 to last];$[last - 1, 0];$.**;$.**{1};strict $.**.a;
             $.**{last};$.**{1 to 2}[0];$[*] ? (@ > 0);$ ? (@.a == 1 || @.b != null);strict $ ? (!(@[*] == 1) && exists (@.a));$.a + 1;-$[*];$ * 2 / (1 - $[0]);
             $.size();strict $.size();$.**.type();$[*].abs().floor();$.ceiling();$.double();$.a == 1;($[*] > 0) is unknown;$ starts with "a";
             $[*] like_regex "^A" flag "i";$a;$[$a];1.50;.5e1;(1).type();1.type();"a\n";null;@;last;$.;$ ? (1);1 == 1 == 1;(1 + 2).abs() * 3;$."a b";"#
        }
        Type::Array(_) => {
            r#"{};{ };{1};{1,2,3};{ 1 , NULL };{"1",null,"NULL"};{a b,"c,d","e\"f",\,,""};{1,};{,};{1;1;{{1}};{"a"b};{a,b};{b,a,0};{a,-1}"#
        }
        _ => {
            r";a;b;A;ab;abc;abc  ; a b ;aXbXc;X;Hello, World;hello wORLD-wide 3rd;é;ÉCOLE straße;日本語;it's;a\b;%;a%;_;0;1;42;-1;1.5;t;select;NULL;a,b,,c;,;2026-01-31;İıǅﬁ ß;ΟΔΟΣ σς;é;😀a😀; a ;ÀB_c1d;aaa;\;'';-0;+1; 1;1e2;-2147483648;99999999999;$1;a.b;{a}"
        }
    }
}

/// For an argument of a function that gives its text a meaning.
fn meaningful(name: &str, at: usize) -> Option<&'static str> {
    Some(match (name, at) {
        ("extract" | "date_part" | "date_trunc", 0) => {
            "microseconds;milliseconds;second;minute;hour;day;week;month;quarter;YEAR;decade;century;millennium;dow;isodow;doy;\
             isoyear;epoch;julian;timezone;timezone_hour;timezone_minute;mon;years;fortnight;;us;ms;msec;s;m;h;d;w;y;c;qtr;dec;mil;millennia;timezone_h;j; day"
        }
        ("timezone", 0) | ("date_trunc", 2) => {
            "UTC;utc;Europe/London;asia/kolkata;America/New_York;PST;CET;+02;UTC+3;-05:30;Mars/Olympus;;Z;GMT;EST;EDT;MSK;IST;EST5EDT;Etc/GMT+5;Africa/Monrovia;Pacific/Apia;0;3;-3.5;+16;+168;UTC+25;<+03>-3;posix/UTC;Factory"
        }
        ("to_char", 1) => {
            "YYYY-MM-DD;YYYY-MM-DD\"T\"HH24:MI:SS.MS OF;Mon DD, YYYY;FMMonth FMDD;Day DY dy MONTH;HH12:MI am US;IYYY-IW-ID Q WW W DDD D;\
             YY Y BC;yyyymm;at;DDth;;999;999.99;9,999,990.00;FM999,999.00;FM999.99;FM990.90;0000;FM0000;90,009;9G999D9;FM999999999999999999999;\
             Y,YYY YYY IYY IY I CC J IDDD SSSS SSSSS;RM rm FMRM;FF1 FF3 FF6 FMMS;A.M. p.m. B.C. ad;TZ tz TZH:TZM;FMHH FMHH24 FMMI FMSS FMYYYY FMDDD;\
             HH24:MI:SS.MS US DD MM YYYY FMHH24;IYY IY I CC J SSSS FF2 TZH:TZM;DDTH FMDDth;TMMonth TMDay;FX YYYY;\\\"YYYY\\\";\"a\\\"b\" \"open;é日DD;HH24h;Y Y Y;month mon MON day DAY Dy;fmdd hh24 mi ss ms us;\
             S999;999S;999MI;MI999;999PR;SG999;PL999;L999;9.99EEEE;RN;999th;99V99;.99;FM.99;9.;FM9.;0.0;FM9;9 9;9,;,9;9.9.9;$9.99;B999;\
             FM$999,990.00;L9G999D99;S0999.9;FM999MI;FM999PR;990.00%;999.9S;FM9.99S;SG9.9;\"x\"9 9;FM0.099;9990999.9;99999999999999999999.99999999999999999999;0;9;FM;D9;9G9"
        }
        ("to_date" | "to_timestamp", 0) => {
            "2026-01-31;2026-02-30;20260131;31/01/2026;31 Jan 2026;2026-03-08 02:30:00;2026-01;2026-13-01;\
             26-1-5;0000-01-01;-44-03-15; 2026-01-31 ;2026-01-31x;2026/01/31;2026--01--31;31 JANUARY 2026;31 jan 26;2026-00-00;99999-01-01;\
             2026-01-31 24:00:00;2026-01-31 12:60:00;2026-01-31 1:2:3;2026-01-31 13:00:00 PM;2026-01-31 12:00:00.5;2026131;5874898-01-01;\
             2026-01-31T12:00:00-05;2026-01-31 12:00:00.123456 -05:30;02-30;Sat, 31 Jan 2026 BC;2026 - 01;2026   1"
        }
        ("to_date" | "to_timestamp", 1) => {
            "YYYY-MM-DD;YYYYMMDD;DD/MM/YYYY;DD Mon YYYY;YYYY-MM-DD HH24:MI:SS;YYYY-MM;\
             YY-MM-DD;DD Month YYYY;YYYY MM DD;YYYY-MM-DD HH12:MI:SS AM;YYYY-MM-DD HH24:MI:SS.MS;FXYYYY-MM-DD;YYYY-DDD;YYYY-MM-MM;yyyy-mm-dd;\
             YYYY-MM-DD HH24:MI:SS.US TZH:TZM;YYYY-MM-DD\"T\"HH24:MI:SSTZH;MM-DD;YYMMDD;FMYYYYMM;Dy, DD Mon YYYY BC;YYYY  MM;xYYYYxMMxDD"
        }
        ("~~" | "!~~" | "~~*" | "!~~*", 1) | ("like_escape" | "similar_to_escape", 0) => {
            r"%;a%;%c;%b%;_;a_c;%_;_%_;A%;É%;%X%X%;a\%;\_;a\\b;a\;%\;;abc;(a|b)%;[a-c]+;aX%;%%_%;___;_😀_;%ß;%İ%;%Σ%;\a;a*;a?b;a{2,};.;^a$;[%_];[^a];[[:alpha:]]%;[];(;a|;%#b#%"
        }
        ("~" | "!~" | "~*" | "!~*" | "regexp_like" | "regexp_match" | "regexp_replace" | "substring", 1)
        | ("regexp_count" | "regexp_substr" | "regexp_instr", 1) => {
            r";a;^a;c$;^$;.;a.c;b*;a|ab;(a)(b)?;(X.)+;[a-c]+;[^a-z];[]a];[a-];\d+;\w+;\s;\W;[[:alpha:]]+;[[:upper:]];[\d.]+;a{1,2};a{2};\.;\\;é;\yw;.*?b;(;(?:a|b)c;(a)\1;);[;[];[^];[z-a];[a-c-e];[[:nope:]];[[.a.]];[[=a=]];[[:<:]]a;*;a**;a+?;a??;a{;a{,2};a{2,1};a{256};a{0};{1};|;a|;();(|a);(a*)*;(a*)+;(a|ab)(c|bcd)?;(a)|(b);((a)|b)+;^*;$a;a^;\;\A;\Z;\m;\M;\Y;\b;\B;\e;\0;\x61;\u00e9;\141;\cA;\q;\D\S;[\D];[\w-a];[\]];[a&&b];[a~~b];[a--b];[[a];(?i)A;(?=a);(?!a);(?<=a);(?#x)a;***=a.;(?P<n>a);\p{L};\z;a b;#;[[:punct:]];[[:space:]];[[:lower:]]+;[[:digit:][:blank:]];[[:print:]];[^[:alnum:]];ß;İ;σ;[À-ÿ];😀"
        }
        ("regexp_like" | "regexp_match", 2) | ("regexp_replace", 3) => {
            ";i;g;gi;z;c;ic;ci;n;m;s;x;p;w;q;e;b;t"
        }
        ("regexp_replace", 2) => r";-;[\1];\&\&;\\;\x;\;\0;\2\1;\9;$1;é\&",
        (_, 2) if name.ends_with("range") => "[];[);(];();[;x",
        ("regexp_count", 3) | ("regexp_substr", 4) | ("regexp_instr" | "regexp_replace", 5) => ";i;g;c;z",
        ("make_timestamptz", 6) => "UTC;Europe/London;PST;+02;-05:30;2;UTC+3;Mars/Olympus;",
        ("parse_ident", 0) => r#"a;A.b;"A b".c; a . b ;a.;.a;"a""b";"";a b;a[];1a;é$1;"a;"#,
        ("encode" | "decode", 1) => "hex;base64;escape;HEX;rot13",
        ("decode", 0) => {
            r";00ff;YQ==;YWJj;YWJ;a\\b;\001;\x00;é;0;0 0;00 ff;Y Q = =;YQ=;Y===;=;YQ==YQ==;YWI=;YR==;\400;\;\8"
        }
        ("convert_to" | "convert_from", 1) => "UTF8;utf-8;unicode;LATIN1;SQL_ASCII;nope",
        ("format", 0) => {
            "%s;%s and %s;%I;%L;100%%;%;%d;plain;%1$s %1$s;%2$s %s;%0$s;%9$s;%5s|;%-5s|;%*s;%*1$s;%1$;%-;é%sé;%s%s%s%s%s;%2147483648s"
        }
        _ => return None,
    })
}

fn pick(random: &mut StdRng, choices: &str) -> String {
    choices.split(';').collect::<Vec<_>>().choose(random).unwrap().to_string()
}

fn digits(random: &mut StdRng, most: usize) -> String {
    (0..random.random_range(1..=most)).map(|_| random.random_range('0'..='9')).collect()
}

/// Text that may or may not be a value of the type.
pub fn spelling(random: &mut StdRng, ty: Type) -> String {
    if random.random_bool(0.5) {
        return pick(random, edges(ty));
    }
    let sign = pick(random, ";;-");
    let clock = |random: &mut StdRng| {
        let fraction =
            if random.random_bool(0.5) { format!(".{}", digits(random, 7)) } else { String::new() };
        format!(
            "{}:{:02}:{:02}{fraction}",
            random.random_range(0..24),
            random.random_range(0..60),
            random.random_range(0..60)
        )
    };
    match ty {
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => {
            let most = *[1, 1, 2, 4, 19].choose(random).unwrap();
            sign + &digits(random, most)
        }
        Type::Numeric | Type::Float4 | Type::Float8 => {
            let most = *[1, 2, 5, 25].choose(random).unwrap();
            format!(
                "{sign}{}.{}{}",
                digits(random, most),
                digits(random, most),
                pick(random, ";;;;e-3;e-12;e5;e17")
            )
        }
        Type::Date | Type::Timestamp | Type::Timestamptz => {
            let [year, month, day] = [1990..2045, 1..13, 1..32].map(|range| random.random_range(range));
            format!("{year}-{month:02}-{day:02} {}", clock(random))
        }
        _ if ty.subtype().is_some() => {
            let choices =
                if ty.holds_moments() { ";2026-01-01;2026-01-02;2026-01-03;infinity" } else { ";1;2;3;4" };
            format!(
                "{}{},{}{}",
                pick(random, "[;("),
                pick(random, choices),
                pick(random, choices),
                pick(random, "];)")
            )
        }
        Type::Time => clock(random),
        Type::Interval => format!(
            "{sign}{} mons {}{} days {}{}",
            digits(random, 2),
            pick(random, ";-"),
            digits(random, 2),
            pick(random, ";-"),
            clock(random)
        ),
        Type::Array(element) => {
            let items =
                (0..random.random_range(0..4)).map(|_| Argument::of(random, *element, &Env::default()).value);
            ty.to_text(&Value::Array(items.collect()), &Env::default())
        }
        _ => pick(random, edges(ty)),
    }
}

/// The text with one character dropped, doubled or changed.
pub fn mutate(random: &mut StdRng, text: &str) -> String {
    let mut chars: Vec<_> = text.chars().collect();
    let at = random.random_range(0..=chars.len());
    let other = *"019 -+.:,/\"\\{}[]eTZé".chars().collect::<Vec<_>>().choose(random).unwrap();
    match random.random_range(0..4) {
        0 if at < chars.len() => drop(chars.remove(at)),
        1 if at < chars.len() => chars.insert(at, chars[at]),
        2 if at < chars.len() => chars[at] = other,
        _ => chars.insert(at, other),
    }
    chars.into_iter().collect()
}

/// A valid value, and how to write it in SQL.
pub struct Argument {
    pub value: Value,
    pub sql: String,
}

impl Argument {
    pub fn of(random: &mut StdRng, ty: Type, env: &Env) -> Self {
        Self::for_call(random, ty, env, "", 0)
    }

    pub fn for_call(random: &mut StdRng, ty: Type, env: &Env, name: &str, at: usize) -> Self {
        if random.random_ratio(1, 25) {
            return Self { value: Value::Null, sql: literal(None, ty) };
        }
        loop {
            let text = match meaningful(name, at) {
                Some(choices) if matches!(ty, Type::Text | Type::Name) => pick(random, choices),
                _ => spelling(random, ty),
            };
            if let Some(argument) = Self::read(&text, ty, env, name) {
                return argument;
            }
        }
    }

    /// NULL, and all of the edges and meaningful texts that are values of the type.
    pub fn odd(ty: Type, env: &Env, name: &str, at: usize) -> Vec<Self> {
        let meaningful = meaningful(name, at).filter(|_| matches!(ty, Type::Text | Type::Name));
        let texts = [edges(ty)].into_iter().chain(meaningful).flat_map(|choices| choices.split(';'));
        let null = Self { value: Value::Null, sql: literal(None, ty) };
        texts.filter_map(|text| Self::read(text, ty, env, name)).chain([null]).collect()
    }

    fn read(text: &str, ty: Type, env: &Env, name: &str) -> Option<Self> {
        // These would have PostgreSQL make up to a gigabyte, far beyond our limit.
        let is_size = matches!(name, "repeat" | "lpad" | "rpad" | "factorial") && ty.is_integer();
        let value = ty.parse_text(text, env).ok().filter(|value| !is_size || value.int() < 1000)?;
        Some(Self { value, sql: literal(Some(text), ty) })
    }
}
