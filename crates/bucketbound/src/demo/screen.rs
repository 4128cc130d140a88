//! What the demo shows: a panel redrawn in place on a terminal, and plain lines anywhere else.

use std::{
    io::{self, Write, stdout},
    net::SocketAddr,
    time::Duration,
};

use crossterm::{
    cursor,
    event::{self, Event, KeyCode, KeyModifiers},
    execute, queue,
    style::{Print, Stylize},
    terminal::{self, Clear, ClearType},
};
use lab::bench::report::Tick;

const SPARKLINE_TICKS: usize = 40;

#[derive(Clone, Copy)]
pub enum Command {
    Kill,
    Pause,
    Revive,
    Finish,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Running,
    Paused,
    Dead,
}

pub struct NodeView {
    address: SocketAddr,
    pub health: Health,
    pub databases: usize,
}

pub struct View {
    pub nodes: Vec<NodeView>,
    ticks: Vec<Tick>,
    news: String,
}

impl View {
    pub fn new(addresses: Vec<SocketAddr>) -> Self {
        let node = |address| NodeView { address, health: Health::Running, databases: 0 };
        Self { nodes: addresses.into_iter().map(node).collect(), ticks: Vec::new(), news: String::new() }
    }

    pub fn busiest_running_node(&self) -> Option<usize> {
        let running = self.nodes.iter().enumerate().filter(|(_, node)| node.health == Health::Running);
        running.max_by_key(|(_, node)| node.databases).map(|(index, _)| index)
    }

    fn lines(&self) -> Vec<String> {
        let now = self.ticks.last().copied().unwrap_or_default();
        let committed = self.sparkline(|tick| tick.committed_per_second).green();
        let p99 = self.sparkline(|tick| tick.worst_p99_ms).yellow();
        let mut lines = vec![
            format!("  committed {:>7.0} tx/s  {committed}", now.committed_per_second),
            format!("  p99       {:>7.0} ms    {p99}", now.worst_p99_ms),
            format!("  p50       {:>7.0} ms", now.p50_ms),
            format!("  retries   {:>7.0} a second", now.retries_per_second),
            format!(
                "  S3 bill   {:>7.2} dollars a million transactions",
                now.dollars_per_million.unwrap_or(0.0)
            ),
            String::new(),
        ];
        lines.extend(self.nodes.iter().enumerate().map(|(index, node)| {
            let health = match node.health {
                Health::Running => "running".green(),
                Health::Paused => "paused ".yellow(),
                Health::Dead => "killed ".red(),
            };
            format!("  node {index}  {}  {health}{:>6} databases", node.address, node.databases)
        }));
        let keys = "k kill a node   p pause one   r revive all   q audit the books";
        lines.extend([
            String::new(),
            format!("  {:>3.0} s  {}", now.second, self.news),
            format!("  {}", keys.dim()),
        ]);
        lines
    }

    fn sparkline(&self, value: fn(&Tick) -> f64) -> String {
        const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
        let values = self.ticks[self.ticks.len().saturating_sub(SPARKLINE_TICKS)..].iter().map(value);
        let highest = values.clone().fold(1.0, f64::max);
        values.map(|value| BARS[(value / highest * 7.0).round() as usize]).collect()
    }
}

/// A live one holds the terminal in raw mode until it is dropped.
pub struct Screen {
    pub view: View,
    live: bool,
    lines_drawn: u16,
}

impl Screen {
    pub fn open(view: View, live: bool) -> io::Result<Self> {
        if live {
            terminal::enable_raw_mode()?;
            execute!(stdout(), cursor::Hide, terminal::DisableLineWrap)?;
        }
        Ok(Self { view, live, lines_drawn: 0 })
    }

    pub fn tick(&mut self, tick: Tick) {
        self.view.ticks.push(tick);
        self.show(&tick.to_string());
    }

    pub fn set_health(&mut self, index: usize, health: Health) {
        self.view.nodes[index].health = health;
        self.view.news = match health {
            Health::Running => format!("Node {index} is back."),
            Health::Paused => format!("Paused node {index}. The others take over when its lease runs out."),
            Health::Dead => format!("Killed node {index}. The others recover its databases from the bucket."),
        };
        self.show(&self.view.news.clone());
    }

    /// Never waits.
    pub fn pressed(&self) -> io::Result<Option<Command>> {
        if !self.live || !event::poll(Duration::ZERO)? {
            return Ok(None);
        }
        let Event::Key(key) = event::read()? else { return Ok(None) };
        Ok(match key.code {
            KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => Some(Command::Finish),
            KeyCode::Char('q') | KeyCode::Esc => Some(Command::Finish),
            KeyCode::Char('k') => Some(Command::Kill),
            KeyCode::Char('p') => Some(Command::Pause),
            KeyCode::Char('r') => Some(Command::Revive),
            _ => None,
        })
    }

    /// A screen that cannot be written to is no reason to stop billing.
    fn show(&mut self, plain: &str) {
        let _ = if self.live { self.redraw() } else { writeln!(stdout(), "{plain}") };
    }

    fn redraw(&mut self) -> io::Result<()> {
        let (mut out, lines) = (stdout().lock(), self.view.lines());
        if self.lines_drawn > 0 {
            queue!(out, cursor::MoveToPreviousLine(self.lines_drawn))?;
        }
        self.lines_drawn = lines.len() as u16;
        lines
            .iter()
            .try_for_each(|line| queue!(out, Print(line), Clear(ClearType::UntilNewLine), Print("\r\n")))?;
        out.flush()
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        if self.live {
            let _ = execute!(stdout(), cursor::Show, terminal::EnableLineWrap);
            let _ = terminal::disable_raw_mode();
        }
    }
}
