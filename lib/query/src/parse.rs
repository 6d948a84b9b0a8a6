//! From text to clauses. `sqlparser` reads the tokens and every expression. It does not know BigQuery's privacy
//! clause, so the order of the clauses is read here, which also means that no other clause can slip through.

use sqlparser::{
    ast::{Expr, Function, FunctionArg, FunctionArguments, Ident, Spanned, UnaryOperator, Value},
    dialect::BigQueryDialect,
    parser::{Parser, ParserError},
    tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer},
};

use crate::error::{Result, SqlError};

const MAX_BYTES: usize = 32 << 10;
/// These two bound the depth of an expression, and so the stack that it takes. `Budget` bounds the time and the memory.
const MAX_WORDS: usize = 600;
const MAX_NESTING: usize = 24;
/// In one clause. Each is compared with the others, and a job has room for fewer.
const MAX_ITEMS: usize = 128;
/// What may follow a backslash. The tokenizer reads these as BigQuery does, and drops the backslash from most others.
const ESCAPES: &str = "abfnrt\\?\"'`";

const OPENING: &str = "a job begins SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1)";
const SHAPE: &str = "a job is SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (...) columns, counts FROM table \
                     [WHERE ...] [GROUP BY ...] [HAVING ...] [ORDER BY ...] [LIMIT n]";
const SEQUENCES: &str =
    "write DAYS(table), or STEPS(table, table); a test follows its table, as in warnings(score > 7)";
const JOIN: &str = "to follow a phone from one event to a later one, select COUNTIF(step = 2) / COUNTIF(step = 1) \
                    FROM STEPS(table(test), table(test)); or make a job for each table";
/// The words that begin a clause, and so are never an alias unless they are quoted.
const CLAUSES: [&str; 19] = [
    "FROM",
    "WHERE",
    "GROUP",
    "HAVING",
    "ORDER",
    "LIMIT",
    "OFFSET",
    "QUALIFY",
    "WINDOW",
    "UNION",
    "INTERSECT",
    "EXCEPT",
    "JOIN",
    "INNER",
    "LEFT",
    "RIGHT",
    "FULL",
    "CROSS",
    "SELECT",
];

/// A job's clauses, not yet compared with a schema.
pub(crate) struct Statement {
    pub options_at: Span,
    pub options: Vec<(Ident, Expr)>,
    pub items: Vec<Item>,
    pub table: Ident,
    /// If `table` is `DAYS` or `STEPS`, what follows it.
    pub sequence: Option<Sequence>,
    /// The name of each `COUNT(DISTINCT phone)`, which has become a `COUNT(*)`.
    pub distinct_phones: Vec<Span>,
    pub table_alias: Option<Ident>,
    pub filter: Option<Expr>,
    pub groups: Vec<Expr>,
    pub having: Option<Expr>,
    pub order: Vec<Ordering>,
    pub limit: Option<u64>,
    pub offset: Option<u64>,
}

/// Tables, each with any test of its rows.
pub(crate) enum Sequence {
    Days(Ident, Option<Box<Expr>>),
    Steps(Vec<(Ident, Option<Expr>)>),
}

/// One term of an `ORDER BY`.
pub(crate) struct Ordering {
    pub by: Expr,
    pub is_descending: bool,
    pub is_null_greatest: bool,
}

/// One thing selected.
pub(crate) struct Item {
    pub expression: Expr,
    pub alias: Option<Ident>,
    /// Whether the alias follows with no `AS`, as it would if a comma were missing.
    pub is_bare: bool,
}

impl Statement {
    /// One that only chooses rows of `table`.
    pub fn of_rows(table: Ident, filter: Option<Expr>) -> Self {
        let (options, items, groups, order, distinct_phones) = Default::default();
        let (sequence, table_alias, having, limit, offset) = Default::default();
        Self {
            options_at: table.span,
            options,
            items,
            table,
            sequence,
            distinct_phones,
            table_alias,
            filter,
            groups,
            having,
            order,
            limit,
            offset,
        }
    }

    /// The expressions that may have aggregates.
    pub fn results(&self) -> impl Iterator<Item = &Expr> {
        let items = self.items.iter().map(|item| &item.expression);
        items.chain(&self.having).chain(self.order.iter().map(|it| &it.by))
    }

    /// Those, and the ones that are about single rows.
    pub fn expressions(&self) -> impl Iterator<Item = &Expr> {
        self.results().chain(&self.filter).chain(&self.groups)
    }
}

impl Item {
    /// Where an error about it points.
    pub fn at(&self) -> Span {
        self.alias.as_ref().map_or_else(|| self.expression.span(), |alias| alias.span)
    }
}

struct Reader {
    parser: Parser<'static>,
    /// Just after the last token.
    end: Span,
    distinct_phones: Vec<Span>,
}

pub(crate) fn statement(sql: &str) -> Result<Statement> {
    let mut reader = Reader::new(sql)?;
    for word in ["SELECT", "WITH", "DIFFERENTIAL_PRIVACY"] {
        reader.expect(word, OPENING)?;
    }
    let options_at = reader.here();
    let mut options = Vec::new();
    if reader.take("OPTIONS") {
        reader.expect("(", OPENING)?;
        if !reader.sees(")") {
            options = reader.list(")", Reader::option)?;
        }
        reader.expect(")", "options are separated by commas")?;
    }
    let items = reader.list("FROM", Reader::item)?;
    reader.expect("FROM", "check the spelling of FROM; columns and counts are separated by commas")?;
    if reader.sees("(") {
        return Err(SqlError::new(reader.here(), "a subquery is not supported", "select from a table"));
    }
    let table = reader.table()?;
    let sequence = reader.sequence(&table)?;
    let table_alias = reader.alias()?;
    let filter = reader.take("WHERE").then(|| reader.expression()).transpose()?;
    let mut groups = Vec::new();
    if reader.take("GROUP") {
        reader.expect("BY", SHAPE)?;
        if !reader.parser.consume_tokens(&[Token::LParen, Token::RParen]) {
            groups = reader.list(";", Reader::expression)?;
        }
    }
    let having = reader.take("HAVING").then(|| reader.expression()).transpose()?;
    let mut order = Vec::new();
    if reader.take("ORDER") {
        reader.expect("BY", SHAPE)?;
        order = reader.list(";", Reader::ordering)?;
    }
    let limit = reader.take("LIMIT").then(|| reader.rows("LIMIT", 1)).transpose()?;
    let offset = (limit.is_some() && reader.take("OFFSET")).then(|| reader.rows("OFFSET", 0)).transpose()?;
    reader.finish()?;
    Ok(Statement {
        options_at,
        options,
        items,
        table,
        sequence,
        distinct_phones: reader.distinct_phones,
        table_alias,
        filter,
        groups,
        having,
        order,
        limit,
        offset,
    })
}

/// `sql` without a byte order mark, and with each line ending as `\n`. Only that ends a comment for the tokenizer, which
/// would otherwise take the clauses that follow for more of the comment.
pub(crate) fn plain_lines(sql: &str) -> String {
    // Unicode's mandatory breaks.
    const BREAKS: [char; 6] = ['\r', '\u{b}', '\u{c}', '\u{85}', '\u{2028}', '\u{2029}'];
    sql.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace(BREAKS, "\n")
}

/// The digits of a literal number, with its sign.
pub(crate) fn number(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Value(literal) => match &literal.value {
            Value::Number(digits, _) => Some(digits.clone()),
            _ => None,
        },
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => Some(format!("-{}", number(expr)?)),
        _ => None,
    }
}

/// A literal number, which need not be whole.
pub(crate) fn decimal(expression: &Expr) -> Option<f64> {
    number(expression)?.parse().ok().filter(|it: &f64| it.is_finite())
}

/// A literal whole number, perhaps written as `1.0`.
pub(crate) fn integer(expression: &Expr) -> Option<i64> {
    let digits = number(expression)?;
    let zeros = digits.split_once('.').filter(|(_, fraction)| fraction.bytes().all(|digit| digit == b'0'));
    zeros.map_or(&*digits, |(whole, _)| whole).parse().ok()
}

/// A literal string.
pub(crate) fn text(expression: &Expr) -> Option<&str> {
    let Expr::Value(literal) = expression else { return None };
    match &literal.value {
        Value::SingleQuotedString(text) | Value::DoubleQuotedString(text) => Some(text),
        _ => None,
    }
}

/// The arguments of a plain call. Whatever else SQL allows in a call is refused.
pub(crate) fn call(function: &Function) -> Result<&[FunctionArg]> {
    let refuse =
        |what: &str, hint| Err(SqlError::new(function.name.span(), format!("{what} is not supported"), hint));
    let FunctionArguments::List(list) = &function.args else {
        return refuse(&function.to_string(), "give its arguments in parentheses");
    };
    let arguments = list.args.iter().map(FunctionArg::to_string).collect::<Vec<_>>().join(", ");
    if list.duplicate_treatment.is_some() {
        refuse(
            &format!("{}(DISTINCT ...)", function.name),
            "only phones can be told apart, by COUNT(DISTINCT phone); put any test in WHERE",
        )
    } else if function.over.is_some() {
        refuse(
            "OVER",
            "a sum over cohorts would miss the withheld ones; GROUP BY ROLLUP (...) gives a total that has them",
        )
    } else if function.to_string() != format!("{}({arguments})", function.name) {
        refuse(&function.to_string(), "give it only arguments")
    } else {
        Ok(&list.args)
    }
}

/// Refuses an expression by the name of its outermost part.
pub(crate) fn unsupported(expression: &Expr, hint: &str) -> SqlError {
    let name = match expression {
        Expr::Function(function) => function.name.to_string().to_uppercase(),
        Expr::BinaryOp { op, .. } => format!("the operator {op}"),
        Expr::Subquery(_) | Expr::Exists { .. } => "a subquery".into(),
        other => other.to_string(),
    };
    SqlError::new(expression.span(), format!("{name} is not supported here"), hint)
}

impl Reader {
    fn new(sql: &str) -> Result<Self> {
        let too_long = |at| {
            let message = format!(
                "the job is too long: the limits are {} KiB and {MAX_WORDS} words and signs",
                MAX_BYTES >> 10
            );
            SqlError::new(at, message, "ask several smaller questions")
        };
        if sql.len() > MAX_BYTES {
            return Err(too_long(Span::empty()));
        }
        let sql = plain_lines(sql);
        let tokenize = |unescape| {
            Tokenizer::new(&BigQueryDialect, &sql).with_unescape(unescape).tokenize_with_location().map_err(
                |error| {
                    SqlError::new(
                        point(error.location),
                        lower_first(&error.message),
                        "look for a missing quote",
                    )
                },
            )
        };
        check_literals(&tokenize(false)?)?;
        let mut tokens = tokenize(true)?;
        tokens.retain(|each| !matches!(each.token, Token::Whitespace(_)));
        let is_word = |each: &&TokenWithSpan| {
            !matches!(each.token, Token::Comma | Token::Number(..) | Token::SingleQuotedString(_))
        };
        if let Some(excess) = tokens.iter().filter(is_word).nth(MAX_WORDS) {
            return Err(too_long(excess.span));
        }
        let end = tokens.last().map_or(Span::empty(), |last| point(last.span.end));
        let distinct_phones = take_distinct_phones(&mut tokens);
        let parser = Parser::new(&BigQueryDialect).with_recursion_limit(MAX_NESTING);
        Ok(Self { parser: parser.with_tokens_with_locations(tokens), end, distinct_phones })
    }

    fn option(&mut self) -> Result<(Ident, Expr)> {
        let name = self.run(Parser::parse_identifier)?;
        self.expect("=", "an option is written name = value")?;
        Ok((name, self.expression()?))
    }

    fn item(&mut self) -> Result<Item> {
        if let Some(word) = ["*", "DISTINCT"].into_iter().find(|word| self.sees(word)) {
            let hint = "no row ever leaves a phone; select the columns to group by, and counts";
            return Err(SqlError::new(self.here(), format!("SELECT {word} is not supported"), hint));
        }
        let expression = self.expression()?;
        let is_bare = !self.sees("AS");
        Ok(Item { expression, alias: self.alias()?, is_bare })
    }

    fn alias(&mut self) -> Result<Option<Ident>> {
        let is_name = matches!(self.parser.peek_token_ref().token, Token::Word(_))
            && !CLAUSES.iter().any(|word| self.sees(word));
        (self.take("AS") || is_name).then(|| self.run(Parser::parse_identifier)).transpose()
    }

    /// Its name, without any project and data set before it.
    fn table(&mut self) -> Result<Ident> {
        let path = self.run(|parser| parser.parse_object_name(true))?;
        let last = path.0.last().and_then(|part| part.as_ident()).cloned();
        last.ok_or_else(|| self.unexpected("a table", SHAPE))
    }

    /// What follows `name`, if that is `DAYS` or `STEPS`.
    fn sequence(&mut self, name: &Ident) -> Result<Option<Sequence>> {
        let is = |word: &str| name.value.eq_ignore_ascii_case(word);
        if !((is("DAYS") || is("STEPS")) && self.take("(")) {
            return Ok(None);
        }
        let sequence = match is("DAYS") {
            true => self.step().map(|(table, test)| Sequence::Days(table, test.map(Box::new)))?,
            false => Sequence::Steps(self.list(")", Self::step)?),
        };
        self.expect(")", SEQUENCES).map(|()| Some(sequence))
    }

    fn step(&mut self) -> Result<(Ident, Option<Expr>)> {
        let table = self.table()?;
        if !self.take("(") {
            return Ok((table, None));
        }
        let test = self.expression()?;
        self.expect(")", SEQUENCES).map(|()| (table, Some(test)))
    }

    fn ordering(&mut self) -> Result<Ordering> {
        let (by, is_descending) = (self.expression()?, !self.take("ASC") && self.take("DESC"));
        let mut is_null_greatest = false;
        if self.take("NULLS") {
            let is_first = self.take("FIRST");
            if !is_first {
                self.expect("LAST", "write NULLS FIRST or NULLS LAST")?;
            }
            is_null_greatest = is_first == is_descending;
        }
        Ok(Ordering { by, is_descending, is_null_greatest })
    }

    fn rows(&mut self, clause: &str, least: u64) -> Result<u64> {
        let given = self.expression()?;
        number(&given).and_then(|digits| digits.parse().ok()).filter(|rows| *rows >= least).ok_or_else(|| {
            SqlError::new(
                given.span(),
                format!("{clause} cannot be {given}"),
                format!("give a whole number from {least} up"),
            )
        })
    }

    fn expression(&mut self) -> Result<Expr> {
        self.run(Parser::parse_expr)
    }

    /// One or more, with commas between, and perhaps one more before `closer`.
    fn list<T>(&mut self, closer: &str, read: fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if self.sees(closer) {
            return Err(SqlError::new(self.here(), format!("something is missing before {closer}"), SHAPE));
        }
        let mut all = vec![read(self)?];
        while self.take(",") && !self.sees(closer) {
            if all.len() == MAX_ITEMS {
                let message = format!("a clause may list at most {MAX_ITEMS} things");
                return Err(SqlError::new(self.here(), message, "ask several smaller questions"));
            }
            all.push(read(self)?);
        }
        Ok(all)
    }

    fn finish(&mut self) -> Result<()> {
        let ended = self.take(";");
        let (name, hint) = match self.parser.peek_token_ref().token.to_string().to_uppercase().as_str() {
            _ if self.at_end() => return Ok(()),
            _ if ended => ("a second statement".into(), "put each job in a file of its own"),
            "JOIN" | "INNER" | "LEFT" | "RIGHT" | "FULL" | "CROSS" | "," => ("JOIN".into(), JOIN),
            word @ ("QUALIFY" | "WINDOW") => (word.into(), "use HAVING, or ORDER BY and LIMIT"),
            word @ ("UNION" | "INTERSECT" | "EXCEPT") => (word.into(), "make a job for each SELECT"),
            _ => return Err(self.unexpected("the end of the job", SHAPE)),
        };
        let name: String = name;
        Err(SqlError::new(self.here(), format!("{name} is not supported"), hint))
    }

    fn expect(&mut self, wanted: &str, hint: &str) -> Result<()> {
        if self.take(wanted) { Ok(()) } else { Err(self.unexpected(wanted, hint)) }
    }

    fn unexpected(&self, wanted: &str, hint: &str) -> SqlError {
        let found = if self.at_end() { "nothing".into() } else { self.parser.peek_token_ref().to_string() };
        SqlError::new(self.here(), format!("expected {wanted}, found {found}"), hint)
    }

    fn take(&mut self, wanted: &str) -> bool {
        self.sees(wanted).then(|| self.parser.advance_token()).is_some()
    }

    fn sees(&self, wanted: &str) -> bool {
        self.parser.peek_token_ref().to_string().eq_ignore_ascii_case(wanted)
    }

    fn at_end(&self) -> bool {
        self.parser.peek_token_ref().token == Token::EOF
    }

    fn here(&self) -> Span {
        if self.at_end() { self.end } else { self.parser.peek_token_ref().span }
    }

    fn run<T>(&mut self, step: fn(&mut Parser<'static>) -> std::result::Result<T, ParserError>) -> Result<T> {
        let start = self.here();
        step(&mut self.parser).map_err(|error| match error {
            ParserError::RecursionLimitExceeded => {
                SqlError::new(start, "this is nested too deeply", "use fewer parentheses")
            }
            ParserError::ParserError(text) | ParserError::TokenizerError(text) => {
                let (message, at) = located(&text).unwrap_or((&text, self.here()));
                SqlError::new(at, lower_first(message).replace(": ", " ").replace("EOF", "nothing"), SHAPE)
            }
        })
    }
}

/// Makes a `COUNT(*)` of each `COUNT(DISTINCT phone)`, and returns the place of each one's name. The phone may follow its table's.
fn take_distinct_phones(tokens: &mut Vec<TokenWithSpan>) -> Vec<Span> {
    let mut found = Vec::new();
    for at in (0..tokens.len()).rev() {
        let are = |from: usize, words: &[&str]| {
            let is = |(place, word): (usize, &&str)| match tokens.get(place).map(|it| &it.token) {
                Some(Token::Word(it)) => it.value.eq_ignore_ascii_case(word),
                other => other.is_some_and(|it| it.to_string() == *word),
            };
            (from..).zip(words).all(is)
        };
        if are(at, &["COUNT", "(", "DISTINCT"]) {
            let phone = if are(at + 4, &["."]) { at + 5 } else { at + 3 };
            if are(phone, &["phone", ")"]) {
                found.insert(0, tokens[at].span);
                tokens[at + 2].token = Token::Mul;
                tokens.drain(at + 3..=phone);
            }
        }
    }
    found
}

/// Refuses the literals that the tokenizer would misread. These `tokens` still have their escapes.
fn check_literals(tokens: &[TokenWithSpan]) -> Result<()> {
    for (at, TokenWithSpan { token, span }) in tokens.iter().enumerate() {
        match (token, tokens.get(at + 1).map(|next| &next.token)) {
            (Token::SingleQuotedString(text) | Token::DoubleQuotedString(text), _) => {
                let mut rest = text.chars();
                while rest.any(|it| it == '\\') {
                    if let Some(other) = rest.next().filter(|it| !ESCAPES.contains(*it)) {
                        let hint = r"write the character itself, or double the backslash, as in LIKE '%\\_%'";
                        return Err(SqlError::new(
                            *span,
                            format!("the escape \\{other} is not supported"),
                            hint,
                        ));
                    }
                }
            }
            (Token::Number(..), Some(word @ Token::Word(_))) => {
                let hint = "write only digits, or put a space between a number and a word";
                return Err(SqlError::new(*span, format!("{token}{word} is not a number"), hint));
            }
            _ => {}
        }
    }
    Ok(())
}

/// `sqlparser` gives a position only at the end of its message.
fn located(text: &str) -> Option<(&str, Span)> {
    let (message, place) = text.rsplit_once(" at Line: ")?;
    let (line, column) = place.split_once(", Column: ")?;
    Some((message, point(Location::new(line.parse().ok()?, column.parse().ok()?))))
}

fn point(at: Location) -> Span {
    Span::new(at, at)
}

fn lower_first(text: &str) -> String {
    text.chars().take(1).flat_map(char::to_lowercase).chain(text.chars().skip(1)).collect()
}
