//! The formats of EXPLAIN. In text each line is a row. In any other the answer is one row, which holds one document.

use std::{fmt::Write, sync::Arc, time::Duration};

use serde_json::{Map, Value as Json, json};
use values::{Result, SqlError, Type, fail};

use crate::Answer;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlanFormat {
    Text,
    Json,
    Xml,
    Yaml,
}

const XML_OID: u32 = 142;
const XML_START: &str = "<explain xmlns=\"http://www.postgresql.org/2009/explain\">\n  <Query>";
const XML_END: &str = "\n  </Query>\n</explain>";
const JSON_END: &str = "\n  }\n]";
const YAML_START: &str = "- Plan:";

impl PlanFormat {
    pub fn named(name: &str) -> Result<Self> {
        Ok(match name {
            "text" => Self::Text,
            "json" => Self::Json,
            // The owner may not know them yet.
            "xml" | "yaml" if pages::active_format() < 14 => {
                let hint = "Ask for TEXT or JSON, or finish the upgrade.";
                return Err(SqlError::unsupported(format_args!("EXPLAIN in {name}"), hint));
            }
            "xml" => Self::Xml,
            "yaml" => Self::Yaml,
            _ => fail!(INVALID_PARAMETER, "unrecognized value for EXPLAIN option \"format\": \"{name}\""),
        })
    }

    pub fn oid(self) -> u32 {
        match self {
            Self::Json => Type::Json.oid(),
            Self::Xml => XML_OID,
            Self::Text | Self::Yaml => Type::Text.oid(),
        }
    }

    /// `plan` is the top node. Each has strings, numbers, and perhaps a list of the nodes below it.
    pub fn document(self, plan: Json) -> String {
        let mut text = String::new();
        match self {
            Self::Json | Self::Text => text = format!("{:#}", json!([{ "Plan": plan }])),
            Self::Xml => {
                text += XML_START;
                write_xml(&mut text, "Plan", &plan, 4);
                text += XML_END;
            }
            Self::Yaml => {
                text += YAML_START;
                plan.as_object().into_iter().for_each(|node| write_yaml(&mut text, node, 4, false));
            }
        }
        text
    }
}

fn write_xml(text: &mut String, name: &str, value: &Json, indent: usize) {
    let (tag, margin) = (name.replace(' ', "-"), " ".repeat(indent));
    *text += &format!("\n{margin}<{tag}>");
    match value {
        Json::Object(node) => node.iter().for_each(|(name, value)| write_xml(text, name, value, indent + 2)),
        Json::Array(nodes) => nodes.iter().for_each(|node| write_xml(text, "Plan", node, indent + 2)),
        Json::String(own) => *text += &own.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;"),
        number => *text += &number.to_string(),
    }
    if value.is_object() || value.is_array() {
        *text += &format!("\n{margin}");
    }
    *text += &format!("</{tag}>");
}

/// YAML reads a string or a number as JSON writes it.
fn write_yaml(text: &mut String, node: &Map<String, Json>, indent: usize, is_in_list: bool) {
    for (at, (name, value)) in node.iter().enumerate() {
        let dash = if is_in_list && at == 0 { "- " } else { "" };
        write!(text, "\n{dash:>indent$}{name}:").expect("a string takes any text");
        match value {
            Json::Array(nodes) => {
                nodes.iter().filter_map(Json::as_object).for_each(|it| write_yaml(text, it, indent + 4, true))
            }
            plain => *text += &format!(" {plain}"),
        }
    }
}

impl Answer {
    /// Adds to the answer of an EXPLAIN ANALYZE what only its session knows, in the answer's own format.
    pub fn add_measurements(&mut self, pages: u64, waited: Duration, took: Duration) {
        let milliseconds = |time: Duration| format!("{:.3}", time.as_secs_f64() * 1000.0);
        let measurements = [
            ("Pages Fetched", pages.to_string(), ""),
            ("Bucket Wait", milliseconds(waited), " ms"),
            ("Execution Time", milliseconds(took), " ms"),
        ];
        let text = |row: crate::Row| Some(String::from_utf8_lossy(row.fields().next()??).into_owned());
        let mut lines = Vec::from_iter(self.rows().filter_map(text));
        let oid = self.columns.as_deref().and_then(<[_]>::first).map(|column| column.oid);
        for (name, value, unit) in measurements {
            let (member, end) = match &lines[..] {
                [_] if oid == Some(Type::Json.oid()) => (format!(",\n    \"{name}\": {value}"), JSON_END),
                [_] if oid == Some(XML_OID) => {
                    (format!("\n    <{0}>{value}</{0}>", name.replace(' ', "-")), XML_END)
                }
                [document] if document.starts_with(YAML_START) => (format!("\n  {name}: {value}"), ""),
                _ => {
                    lines.push(format!("{name}: {value}{unit}"));
                    continue;
                }
            };
            let document = &mut lines[0];
            document.insert_str(document.len() - end.len(), &member);
        }
        self.count = lines.len() as u64;
        let row = |line: String| Self::one_row(self.command, Arc::default(), &[Some(line.into())]).rows;
        self.rows = Vec::from_iter(lines.into_iter().map(row)).concat().into();
    }
}
