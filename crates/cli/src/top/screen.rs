//! Views on a terminal, which is left as it was found.

use std::io::{self, Write};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::Result;
use crossterm::cursor::{Hide, MoveTo, Show};
use crossterm::event::{self, Event, KeyCode, KeyEvent, KeyModifiers};
use crossterm::style::{Print, Stylize};
use crossterm::terminal::{self, Clear, ClearType, EnterAlternateScreen, LeaveAlternateScreen};
use crossterm::{execute, queue};

use super::view::TopView;

/// The longest that a new view waits to be drawn.
const REDRAW_EVERY: Duration = Duration::from_millis(100);

/// Shows the latest of the `views` until the user leaves, or it is an error.
pub fn show(views: &Receiver<Result<TopView>>) -> Result<()> {
    let screen = Screen::enter()?;
    let (mut text, mut is_stale) = ("Asking the cluster...".to_owned(), true);
    loop {
        if let Some(view) = views.try_iter().last() {
            (text, is_stale) = (view?.to_string(), true);
        }
        if std::mem::take(&mut is_stale) {
            screen.draw(&text)?;
        }
        match event::poll(REDRAW_EVERY)?.then(event::read).transpose()? {
            Some(Event::Key(key)) if means_leave(key) => return Ok(()),
            Some(Event::Resize(..)) => is_stale = true,
            _ => {}
        }
    }
}

fn means_leave(key: KeyEvent) -> bool {
    matches!(key.code, KeyCode::Char('q') | KeyCode::Esc)
        || (key.code, key.modifiers) == (KeyCode::Char('c'), KeyModifiers::CONTROL)
}

struct Screen;

impl Screen {
    fn enter() -> io::Result<Self> {
        terminal::enable_raw_mode()?;
        let screen = Self;
        execute!(io::stdout(), EnterAlternateScreen, Hide).map(|()| screen)
    }

    /// Cuts off what does not fit. A line after an empty one is a heading.
    fn draw(&self, text: &str) -> io::Result<()> {
        let (width, height) = terminal::size()?;
        let (mut frame, mut is_heading) = (Vec::new(), false);
        for (row, line) in (0..height).zip(text.lines().chain(std::iter::repeat(""))) {
            let visible = line.chars().filter(|character| !character.is_control());
            let line: String = visible.take(width.into()).collect();
            let styled = if is_heading { line.as_str().bold() } else { line.as_str().stylize() };
            queue!(frame, MoveTo(0, row), Clear(ClearType::CurrentLine), Print(styled))?;
            is_heading = line.is_empty();
        }
        io::stdout().write_all(&frame).and_then(|()| io::stdout().flush())
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        execute!(io::stdout(), Show, LeaveAlternateScreen).ok();
        terminal::disable_raw_mode().ok();
    }
}
