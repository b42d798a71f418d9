//! The first page of `sheaf --help`, on which the commands are grouped.

use std::fmt::Write;

use clap::Command;

/// Those that the user of a folder needs come first. Any that is in no group comes last.
const GROUPS: [(&str, &str); 4] = [
    ("Checkpoints, in a folder or on servers", "ls verify pin unpin rm accept"),
    ("Copying and comparing them", "export import copy diff digest mount"),
    ("Running and trying", "run check demo bench chaos"),
    ("Only for servers", "up down status top keep recover purge init server aggregator catalog"),
];

/// The same `command`, whose help lists its subcommands in groups. clap itself has only one list.
pub fn grouped(command: Command) -> Command {
    let (heading, literal) =
        (command.get_styles().get_header(), command.get_styles().get_literal());
    let mut rest = Vec::from_iter(command.get_subcommands());
    let mut lists = String::new();
    for (title, names) in GROUPS {
        writeln!(lists, "{heading}{title}:{heading:#}").ok();
        let mut group = Vec::new();
        for name in names.split(' ') {
            group.extend(rest.extract_if(.., |it| it.get_name() == name));
        }
        if title == GROUPS[GROUPS.len() - 1].0 {
            group.append(&mut rest);
        }
        for listed in group {
            let about = listed.get_about().map(ToString::to_string).unwrap_or_default();
            writeln!(lists, "  {literal}{:<10}{literal:#}  {about}", listed.get_name()).ok();
        }
        lists.push('\n');
    }
    let options = format!("{heading}Options:{heading:#}\n{{options}}");
    let template =
        format!("{{about}}\n\n{{usage-heading}} {{usage}}\n\n{lists}{options}{{after-help}}");
    command.help_template(template)
}
