//! CREATE, for each kind of relation.

use sqlparser::ast::{Expr, Ident};
use values::{Result, fail};

use super::Reader;
use crate::{
    Object,
    catalog::Method,
    catalog::Name,
    define::tree::{Definition, IndexKey, Indexed, NewIndex, NewTable, NewView},
    syntax::{self, refuse},
    temporary::{OnCommit, PG_TEMP},
};

impl Reader<'_, '_> {
    pub(super) fn create(&mut self) -> Result<Definition> {
        let or_replace = self.eat("or replace");
        let temporary = self
            .eat_any("temp, temporary, local temp, local temporary, global temp, global temporary")
            .is_some();
        let (unlogged, unique) = (!temporary && self.eat("unlogged"), !temporary && self.eat("unique"));
        match (self.kind("CREATE")?, or_replace, unlogged, unique) {
            (Object::Table, false, _, false) => self.create_table(unlogged, temporary),
            (Object::MaterializedView, false, false, false) if !temporary => {
                match self.create_table(false, false)? {
                    Definition::CreateTableAs { table, columns, query, with_data } => {
                        Ok(Definition::CreateMaterialized { table, columns, query, with_data })
                    }
                    _ => Err(self.unexpected()),
                }
            }
            (Object::Index, false, false, _) if !temporary => {
                self.create_index(unique).map(Definition::CreateIndex)
            }
            (Object::View, _, false, false) => {
                self.create_view(or_replace, temporary).map(Definition::CreateView)
            }
            (Object::ForeignTable, false, false, false) if !temporary => self.create_fleet(),
            (Object::Sequence, false, true, false) => refuse("an unlogged sequence"),
            (Object::Sequence, false, false, false) => Ok(Definition::CreateSequence {
                if_not_exists: self.eat("if not exists"),
                name: self.new_relation(temporary)?,
                options: self.sequence_options()?,
            }),
            (kind, ..) => fail!(SYNTAX_ERROR, "syntax error at or near \"{}\"", kind.keyword()),
        }
    }

    fn new_relation(&mut self, temporary: bool) -> Result<Name> {
        let mut name = self.relation()?;
        if temporary && name.schema.get_or_insert_with(|| PG_TEMP.into()) != PG_TEMP {
            fail!(INVALID_TABLE_DEFINITION, "cannot create temporary relation in non-temporary schema");
        }
        Ok(name)
    }

    fn create_table(&mut self, unlogged: bool, temporary: bool) -> Result<Definition> {
        let (if_not_exists, name) = (self.eat("if not exists"), self.new_relation(temporary)?);
        let temporary = name.schema.as_deref() == Some(PG_TEMP);
        if temporary && unlogged {
            fail!(INVALID_TABLE_DEFINITION, "only temporary relations may be created in temporary schemas");
        }
        self.refuse_any("CREATE TABLE ...", "of")?;
        let parent = self.after("partition of", Self::relation)?;
        let is_name_alone = |sign| self.0.peek_nth_token_ref(2).token.to_string() == sign;
        let lists_elements = self.sees("( )") || self.sees("(") && !is_name_alone(",") && !is_name_alone(")");
        let (elements, columns) = match lists_elements {
            _ if parent.is_some() => {
                let constraint = |reader: &mut Self| {
                    if reader.sees_constraint() {
                        reader.table_constraint()
                    } else {
                        refuse("a column's options in PARTITION OF")
                    }
                };
                let constraints = if self.sees("(") {
                    self.bracketed(|reader| reader.list(constraint))?
                } else {
                    Vec::new()
                };
                (Some((Vec::new(), constraints, Vec::new())), Vec::new())
            }
            true => (Some(self.bracketed(Self::table_elements)?), Vec::new()),
            false => (None, self.names_if_any()?),
        };
        self.refuse_any("CREATE TABLE ...", "inherits")?;
        let partition_of =
            parent.map(|parent| self.partition_bound().map(|bound| (parent, bound))).transpose()?;
        let partition_by = self.after("partition by", Self::partition_key)?;
        if !self.eat("using heap") {
            self.refuse_any("CREATE TABLE ...", "using")?;
        }
        let parameters = if self.eat("without oids") { Vec::new() } else { self.with_parameters()? };
        let on_commit = match self.eat_any("on commit drop, on commit delete rows, on commit preserve rows") {
            Some(_) if !temporary => {
                fail!(INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables")
            }
            Some("on commit drop") => Some(OnCommit::Drop),
            Some("on commit delete rows") => Some(OnCommit::DeleteRows),
            _ => None,
        };
        self.tablespace("tablespace")?;
        let table =
            NewTable { name, if_not_exists, unlogged, on_commit, partition_by, partition_of, parameters };
        if let Some((columns, constraints, likes)) = elements {
            return Ok(Definition::CreateTable(table, columns, constraints, likes));
        }
        self.expect("as")?;
        self.refuse_any("CREATE TABLE AS", "execute")?;
        let query = self.query()?;
        let with_data = self.with_data();
        Ok(Definition::CreateTableAs { table, columns, query, with_data })
    }

    fn create_index(&mut self, unique: bool) -> Result<NewIndex> {
        // The client's node has seen to that, by sending slices.
        self.eat("concurrently");
        let if_not_exists = self.eat("if not exists");
        let name = (if_not_exists || !self.sees("on")).then(|| self.name()).transpose()?;
        self.expect("on")?;
        let (table, is_only) = self.relation_and_heirs()?;
        let (method, keys) = self.method_and_keys(false)?;
        let included = |reader: &mut Self| match reader.name() {
            Ok(name) if reader.sees(",") || reader.sees(")") => Ok(name),
            _ => refuse("anything but a column after INCLUDE"),
        };
        let include = self.after("include", |reader| reader.bracketed(|reader| reader.list(included)))?;
        let nulls_are_equal = self.nulls_are_equal();
        let parameters = self.with_parameters()?;
        self.tablespace("tablespace")?;
        let (include, predicate) = (include.unwrap_or_default(), self.after("where", Self::expression)?);
        let indexed = Indexed { method, keys, include, parameters, predicate };
        Ok(NewIndex { name, if_not_exists, table, is_only, unique, nulls_are_equal, indexed })
    }

    /// What follows EXCLUDE.
    pub(super) fn exclusion(&mut self) -> Result<Indexed> {
        let (method, keys) = self.method_and_keys(true)?;
        let (include, parameters) =
            (self.after("include", Self::names)?.unwrap_or_default(), self.with_parameters()?);
        self.tablespace("using index tablespace")?;
        let predicate = self.after("where", |reader| reader.bracketed(Self::expression))?;
        Ok(Indexed { method, keys, include, parameters, predicate })
    }

    fn method_and_keys(&mut self, has_operators: bool) -> Result<(Method, Vec<IndexKey>)> {
        let name = self.after("using", Self::name)?.unwrap_or_else(|| "btree".into());
        let Some(method) = Method::ALL.into_iter().find(|method| method.name() == name) else {
            return refuse(format_args!("an index USING {name}"));
        };
        let key = |reader: &mut Self| {
            let mut key = reader.index_key(method)?;
            if has_operators {
                reader.expect("with")?;
                let operators = if method == Method::Gist { "=, &&, <>" } else { "=" };
                match reader.eat_any(operators).filter(|_| method.is_built() || method == Method::Gist) {
                    Some(operator) => key.operator = Some(operator.into()),
                    None => return refuse(format_args!("this operator in EXCLUDE USING {name}")),
                }
            }
            Ok(key)
        };
        Ok((method, self.bracketed(|reader| reader.list(key))?))
    }

    /// A column, a call, or any expression in brackets.
    fn index_key(&mut self, method: Method) -> Result<IndexKey> {
        let second = self.0.peek_nth_token_ref(1).token.to_string();
        let expr = if self.sees("(") {
            *self.bracketed(Self::expression)?
        } else if second == "." {
            let name = self.dotted_name()?;
            self.checked(|parser| parser.parse_function(name))?
        } else if second == "(" {
            self.checked(|parser| parser.parse_prefix())?
        } else {
            Expr::Identifier(Ident::with_quote('"', self.name()?))
        };
        let (expr, inner_collation) = match syntax::unparenthesized(&expr) {
            Expr::Collate { expr, collation } => ((**expr).clone(), Some(collation.clone())),
            _ => (expr, None),
        };
        let collation = self.after("collate", Self::dotted_name)?.or(inner_collation);

        let has_class = ![",", ")", "asc", "desc", "nulls first", "nulls last", "with"]
            .iter()
            .any(|next| self.sees(next));
        let operator_class =
            has_class.then(|| syntax::qualified(&self.dotted_name()?)).transpose()?.map(|(_, name)| name);
        if has_class && self.sees("(") {
            return refuse("a parameter of an operator class");
        }
        let (order, nulls) = (self.eat_any("asc, desc"), self.eat_any("nulls first, nulls last"));
        if method != Method::BTree && order.or(nulls).is_some() {
            return refuse(format_args!("an order in an index USING {}", method.name()));
        }
        let descending = order == Some("desc");
        let nulls_first = nulls.map_or(descending, |nulls| nulls == "nulls first");
        Ok(IndexKey { expr, collation, operator_class, descending, nulls_first, operator: None })
    }

    fn create_view(&mut self, or_replace: bool, temporary: bool) -> Result<NewView> {
        let (name, columns, mut parameters) =
            (self.new_relation(temporary)?, self.names_if_any()?, self.with_parameters()?);
        self.expect("as")?;
        let query = self.query()?;
        if let Some(words) =
            self.eat_any("with check option, with local check option, with cascaded check option")
        {
            let reach = if words.contains("local") { "local" } else { "cascaded" };
            parameters.push(("check_option".into(), Some(reach.into())));
        }
        Ok(NewView { name, or_replace, columns, parameters, query })
    }
}
