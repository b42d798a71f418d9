//! The one way to export a function to C. A panic that left such a function would abort the model.
//!
//! `tests/exports.rs` checks that no function is exported in another way.

use proc_macro::{Delimiter, Group, TokenStream, TokenTree};

/// Exports an `extern "C"` function under its own name, and catches any panic in it.
///
/// The crate must have a function `unwind::catch_in(name, body)`, which reports a panic, and gives
/// `Err` with the status that stands for one. A function that returns a status then returns that.
/// One that returns anything else says what to give: `#[c_function(on_panic = -1)]`.
///
/// # Panics
/// While compiling, if it is put on anything but a function, or has another argument.
#[proc_macro_attribute]
pub fn c_function(argument: TokenStream, function: TokenStream) -> TokenStream {
    let mut signature: Vec<_> = function.into_iter().collect();
    let body = signature.pop().expect("a function has a body");
    let keyword = signature.iter().position(|token| token.to_string() == "fn");
    let name = &signature[keyword.expect("only a function can be exported") + 1];
    let returns_nothing = matches!(signature.last(), Some(TokenTree::Group(_)));

    let mut arguments = code(&format!("\"{name}\", ||"));
    arguments.extend([body]);
    let mut arms = code("Ok(value) => value, Err(_status) =>");
    arms.extend(on_panic(argument, returns_nothing));
    let mut guarded = code("match crate::unwind::catch_in");
    guarded.extend([group(Delimiter::Parenthesis, arguments), group(Delimiter::Brace, arms)]);

    let mut exported = code("#[unsafe(no_mangle)]");
    exported.extend(signature);
    exported.extend([group(Delimiter::Brace, guarded)]);
    exported
}

/// The expression that the function gives after a panic.
fn on_panic(argument: TokenStream, returns_nothing: bool) -> TokenStream {
    if argument.is_empty() {
        return code(if returns_nothing { "()" } else { "_status" });
    }
    let mut tokens = argument.into_iter();
    let key: String = tokens.by_ref().take(2).map(|token| token.to_string()).collect();
    assert_eq!(key, "on_panic=", "the only argument is `on_panic = VALUE`");
    tokens.collect()
}

fn code(text: &str) -> TokenStream {
    text.parse().expect("it is Rust")
}

fn group(delimiter: Delimiter, contents: TokenStream) -> TokenTree {
    Group::new(delimiter, contents).into()
}
