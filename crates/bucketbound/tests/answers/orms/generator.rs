//! Puts filters, joins, annotations and endings together. The statements have the blanks of `shapes.sql`.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

/// What can be said of one table, under the alias `t`.
struct Model {
    table: &'static str,
    filters: &'static [&'static str],
    /// Each gives at most one row, and has the column `j.id`.
    joins: &'static [&'static str],
    annotations: &'static [&'static str],
}

const COMMON_FILTERS: &[&str] = &[
    "t.id = #",
    "t.id IN (#, #, #)",
    "t.id = ANY ('{#,#}')",
    "t.id > # AND t.id <> #",
    "t.created_at >= '@' AND t.created_at < timestamptz '@' + interval '1 day'",
    "t.created_at BETWEEN date '@' AND date '@' + 2",
    "(t.created_at, t.id) < ('@', #)",
    "(t.created_at < '@' OR (t.created_at = '@' AND t.id < #))",
    "(# IS NULL OR t.id = #)",
    "true",
];

const MODELS: [Model; 3] = [
    Model {
        table: "customers",
        filters: &[
            "t.email = 'c~@example.test'",
            "t.email LIKE 'c~@%'",
            "upper(t.name) = upper('name ~')",
            "t.deleted_at IS NULL",
            "t.country = 'k3'",
            "(t.id = # OR t.email = 'c~@example.test')",
            "EXISTS (SELECT 1 FROM invoices u WHERE u.customer_id = t.id AND u.status = 'open')",
            "EXISTS (SELECT 1 FROM invoices u JOIN payments v ON v.invoice_id = u.id WHERE u.customer_id = t.id AND v.id = #)",
            "NOT EXISTS (SELECT 1 FROM invoices u WHERE u.customer_id = t.id)",
            "t.id IN (SELECT customer_id FROM invoices WHERE due = '@')",
            "t.id IN (SELECT customer_id FROM invoices GROUP BY 1 HAVING sum(cents) > 20000)",
            "NOT t.id IN (SELECT customer_id FROM invoices WHERE status = 'open')",
        ],
        joins: &[
            "LEFT JOIN (SELECT customer_id AS id, sum(cents) FROM invoices GROUP BY 1) j ON j.id = t.id",
            "JOIN (SELECT DISTINCT customer_id AS id FROM invoices WHERE status = 'open') j ON j.id = t.id",
            "LEFT JOIN LATERAL (SELECT id FROM invoices WHERE customer_id = t.id ORDER BY created_at DESC LIMIT 1) j ON true",
            "LEFT JOIN (SELECT DISTINCT ON (customer_id) id, customer_id FROM invoices ORDER BY customer_id, created_at DESC) j ON j.customer_id = t.id",
            "LEFT JOIN (SELECT id, customer_id, row_number() OVER (PARTITION BY customer_id ORDER BY id) AS n FROM invoices) j ON j.customer_id = t.id AND j.n = 1",
        ],
        annotations: &[
            "(SELECT count(*) FROM invoices u WHERE u.customer_id = t.id)",
            "(SELECT sum(cents) FROM invoices u WHERE u.customer_id = t.id AND u.status = 'paid' GROUP BY u.customer_id)",
            "(SELECT u.id FROM invoices u WHERE u.customer_id = t.id ORDER BY u.created_at DESC LIMIT 1)",
            "(SELECT count(*) FROM payments v JOIN invoices u ON u.id = v.invoice_id WHERE u.customer_id = t.id)",
        ],
    },
    Model {
        table: "invoices",
        filters: &[
            "t.customer_id = #",
            "t.customer_id = ANY ('{#,#,#}')",
            "t.number = 'INV-~'",
            "t.status = 'open'",
            "t.status <> 'void'",
            "t.status = 'open' AND t.due < '@'",
            "t.due = '@'",
            "(t.customer_id = # OR t.number = 'INV-~')",
            "t.customer_id = (SELECT id FROM customers WHERE email = 'c~@example.test')",
            "t.customer_id IN (SELECT id FROM customers WHERE email LIKE 'c~@%')",
            "EXISTS (SELECT 1 FROM customers u WHERE u.id = t.customer_id AND u.email = 'c~@example.test')",
            "NOT EXISTS (SELECT 1 FROM payments u WHERE u.invoice_id = t.id)",
            "EXISTS (SELECT 1 FROM payments u WHERE u.reference = t.number)",
            "NOT EXISTS (SELECT 1 FROM payments u WHERE u.reference = t.number AND u.cents > 99)",
        ],
        joins: &[
            "JOIN customers j ON j.id = t.customer_id",
            "JOIN customers j ON j.id = t.customer_id AND j.email = 'c~@example.test'",
            "LEFT JOIN customers j ON j.id = t.customer_id AND j.deleted_at IS NULL",
            "LEFT JOIN payments j ON j.reference = t.number",
            "LEFT JOIN (SELECT invoice_id AS id, count(*) FROM payments GROUP BY 1) j ON j.id = t.id",
            "JOIN unnest('{#,#,#}'::ID_TYPE[]) j (id) ON j.id = t.id",
        ],
        annotations: &[
            "(SELECT coalesce(sum(cents), 0) FROM payments u WHERE u.invoice_id = t.id)",
            "(SELECT max(created_at) FROM invoices u WHERE u.customer_id = t.customer_id AND u.created_at < t.created_at)",
            "EXISTS (SELECT 1 FROM payments u WHERE u.invoice_id = t.id)",
            "(SELECT name FROM customers u WHERE u.id = t.customer_id)",
        ],
    },
    Model {
        table: "payments",
        filters: &[
            "t.invoice_id = #",
            "t.invoice_id IS NULL",
            "t.reference = 'INV-~'",
            "t.cents > 8990",
            "t.invoice_id IN (SELECT id FROM invoices WHERE customer_id = #)",
            "t.invoice_id IN (SELECT u.id FROM invoices u JOIN customers v ON v.id = u.customer_id WHERE v.email = 'c~@example.test')",
        ],
        joins: &[
            "JOIN invoices j ON j.id = t.invoice_id AND j.customer_id = #",
            "LEFT JOIN invoices j ON j.id = t.invoice_id",
            "JOIN invoices i ON i.id = t.invoice_id JOIN customers j ON j.id = i.customer_id AND j.email = 'c~@example.test'",
            "LEFT JOIN invoices i ON i.id = t.invoice_id LEFT JOIN customers j ON j.id = i.customer_id",
            "JOIN invoices j ON j.number = t.reference AND j.status = 'open'",
        ],
        annotations: &["(SELECT number FROM invoices u WHERE u.id = t.invoice_id)", "t.cents / 100.0"],
    },
];

pub fn statement(dice: &mut StdRng) -> String {
    let model = MODELS.choose(dice).expect("there are models");
    let mut any = |list: &[&'static str]| *list.choose(dice).expect("no list is empty");
    let filter = match any(&["own", "common", "both", "two"]) {
        "own" => any(model.filters).into(),
        "common" => any(COMMON_FILTERS).into(),
        "both" => format!("{} AND {}", any(model.filters), any(COMMON_FILTERS)),
        _ => format!("{} AND {}", any(model.filters), any(model.filters)),
    };
    let (join, annotation, table) = (any(model.joins), any(model.annotations), model.table);
    let (join, output) = match any(&["plain", "joined", "annotated"]) {
        "plain" => ("", "t.created_at"),
        "joined" => (join, "j.id"),
        _ => ("", annotation),
    };
    let order = any(&["t.id", "t.id DESC", "t.created_at DESC, t.id DESC", "t.created_at, t.id"]);
    let rows = format!("FROM {table} t {join} WHERE {filter}");
    let list = format!("SELECT t.id, {output} AS x {rows}");
    match dice.random_range(0..10) {
        0..3 => format!("{list} ORDER BY {order} LIMIT 20"),
        3 => format!("SELECT count(*) {rows}"),
        4 => format!("SELECT count(*), count(x) FROM (SELECT DISTINCT t.id, {output} AS x {rows}) s"),
        5 => format!("SELECT EXISTS (SELECT 1 {rows})"),
        6 => {
            format!("SELECT date_trunc('month', t.created_at), count({output}) {rows} GROUP BY 1 ORDER BY 1")
        }
        7 => format!(
            "WITH page AS ({list} ORDER BY {order} LIMIT 20 OFFSET 20) SELECT *, count(*) OVER () FROM page ORDER BY id"
        ),
        8 => format!(
            "UPDATE {table} SET created_at = created_at WHERE id IN (SELECT t.id {rows} ORDER BY {order} LIMIT 5)"
        ),
        _ => format!("DELETE FROM {table} WHERE id IN (SELECT t.id {rows} ORDER BY t.id LIMIT 5)"),
    }
}
