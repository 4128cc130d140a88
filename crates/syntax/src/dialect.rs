//! The parser's dialect for PostgreSQL, with a meter on it.
//!
//! The parser cannot be interrupted, and a statement of a few megabytes takes it a second and hundreds of
//! megabytes. But it consults its dialect at every operand and every table, and there it can be refused.

use std::any::TypeId;

use sqlparser::{
    ast::Expr,
    dialect::{BindPlaceholderStyle, Dialect, PostgreSqlDialect, Precedence},
    keywords::Keyword,
    parser::{Parser, ParserError},
    tokenizer::Token,
};

const POSTGRES: PostgreSqlDialect = PostgreSqlDialect {};
/// The parser tries several readings of each operand, and may come back to one more than once.
const STEPS_PER_OPERAND: usize = 20;

#[derive(Debug)]
pub struct MeteredDialect;

/// After a refusal it skips to the end of the statement, where all of the parser's loops stop.
fn may_go_on(parser: &mut Parser) -> bool {
    let granted = account::spend(STEPS_PER_OPERAND).is_ok();
    while !granted && parser.peek_token_ref().token != Token::EOF {
        parser.advance_token();
    }
    granted
}

macro_rules! as_postgres {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)+) => {$(
        fn $name(&self, $($argument: $type),*) -> $result {
            POSTGRES.$name($($argument),*)
        }
    )+};
    ($($flag:ident)+) => {
        as_postgres!($($flag() -> bool;)+);
    };
}

impl Dialect for MeteredDialect {
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        // It is the one error after which the parser tries no other reading.
        (!may_go_on(parser)).then_some(Err(ParserError::RecursionLimitExceeded))
    }

    fn is_table_factor_alias(&self, explicit: bool, word: &Keyword, parser: &mut Parser) -> bool {
        may_go_on(parser) && POSTGRES.is_table_factor_alias(explicit, word, parser)
    }

    fn is_table_factor(&self, word: &Keyword, parser: &mut Parser) -> bool {
        may_go_on(parser) && POSTGRES.is_table_factor(word, parser)
    }

    // All that `PostgreSqlDialect` overrides. Compare them again when the parser is upgraded.
    as_postgres! {
        dialect() -> TypeId;
        get_next_precedence(parser: &Parser) -> Option<Result<u8, ParserError>>;
        identifier_quote_style(identifier: &str) -> Option<char>;
        ordered_bind_placeholder_style() -> Option<BindPlaceholderStyle>;
        is_delimited_identifier_start(ch: char) -> bool;
        is_identifier_start(ch: char) -> bool;
        is_identifier_part(ch: char) -> bool;
        is_reserved_for_identifier(kw: Keyword) -> bool;
        is_table_alias(kw: &Keyword, parser: &mut Parser) -> bool;
        supports_string_literal_column_alias(explicit: bool) -> bool;
        supports_string_literal_table_alias(explicit: bool) -> bool;
        is_custom_operator_part(ch: char) -> bool;
        prec_value(prec: Precedence) -> u8;
        is_interval_qualifier(kw: Keyword) -> bool;
        is_custom_type_typed_string(first_keyword: Keyword, qualified: bool) -> bool;
    }
    as_postgres! {
        supports_cte_materialization supports_unicode_string_literal supports_filter_during_aggregation
        supports_group_by_expr supports_drop_group supports_alter_user_as_alter_role supports_create_group
        supports_create_role_if_not_exists allow_extract_custom allow_extract_single_quotes
        supports_create_index_with_clause supports_sql_option_without_value
        supports_explain_with_utility_options supports_listen_notify supports_exclude_constraint
        supports_factorial_operator supports_bitwise_shift_operators supports_tilde_like_match_operator
        supports_comparison_in_between_low_bound supports_comment_on supports_load_extension
        supports_named_fn_args_with_colon_operator supports_named_fn_args_with_expr_name
        supports_named_fn_args_with_assignment_operator supports_empty_projections supports_nested_comments
        supports_copy_from_stdin_data supports_string_escape_constant supports_numeric_literal_underscores
        supports_non_decimal_integer_literals supports_array_typedef_with_brackets supports_geometric_types
        supports_order_by_using_operator supports_set_names supports_alter_column_type_using
        supports_left_associative_joins_without_parens supports_notnull_operator supports_interval_options
        supports_insert_table_alias supports_create_table_like_parenthesized
        supports_select_wildcard_with_alias supports_comma_separated_trim supports_xml_expressions
        supports_aliased_function_args supports_comment_optimizer_hint supports_add_column_if_not_exists
        supports_attach_partition_of supports_detach_partition_of supports_table_inheritance_markers
        supports_column_generic_options
    }
}
