// patchcensus completion. The script is made from the commands' own definitions, so it is never
// out of date.
#include <fmt/ranges.h>

#include "cli/command.h"
#include "cli/table.h"

namespace patchcensus {
namespace {

// Where it has nothing to offer, the shell completes a file's name.
constexpr std::string_view script = R"sh(_patchcensus() {{
  local command=patchcensus subcommands= options= word
  _patchcensus_words
  for word in "${{COMP_WORDS[@]:1:$((COMP_CWORD-1))}}"; do
    [[ -n $word && " $subcommands " == *" $word "* ]] || continue
    command+=" $word"
    _patchcensus_words
  done
  local offers=$subcommands typed=${{COMP_WORDS[COMP_CWORD]}}
  [[ $typed == -* ]] && offers=$options
  case "$command ${{COMP_WORDS[COMP_CWORD-1]}}" in
{choices}  esac
  COMPREPLY=($(compgen -W "$offers" -- "$typed"))
}}
_patchcensus_words() {{
  case $command in
{words}  esac
}}
complete -o default -F _patchcensus patchcensus
)sh";

struct Cases {
  std::string words;
  std::string choices;
};

// Help shows an option's choices as "table|json|csv", and what the user fills in in capitals.
std::string choices_of(const CLI::Option& option) {
  std::string name = option.get_type_name();
  name = name.substr(0, name.find(':'));
  if (name.find('|') == std::string::npos || name != CLI::detail::to_lower(name)) return "";
  std::ranges::replace(name, '|', ' ');
  return name;
}

void add_cases(const CLI::App& command, const std::string& path, Cases& cases) {
  std::vector<std::string> options;
  for (const CLI::Option* option : command.get_options()) {
    if (option->get_group().empty() || option->get_lnames().empty()) continue;
    options.push_back("--" + option->get_lnames().front());
    if (const std::string choices = choices_of(*option); !choices.empty()) {
      cases.choices += fmt::format("    '{} {}') offers='{}' ;;\n", path, options.back(), choices);
    }
  }
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command.get_subcommands({})) {
    names.push_back(subcommand->get_name());
    add_cases(*subcommand, path + " " + names.back(), cases);
  }
  cases.words += fmt::format("    '{}') subcommands='{}' options='{}' ;;\n", path,
                             fmt::join(names, " "), fmt::join(options, " "));
}

}  // namespace

void add_completion_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("completion", "Print the completion script for bash");
  command.footer(
      "In bash:  eval \"$(patchcensus completion)\"\n"
      "In zsh, first:  autoload -U compinit bashcompinit && compinit && bashcompinit");
  on_run(command, [&app] {
    Cases cases;
    add_cases(app, "patchcensus", cases);
    return print_to_stdout(
        fmt::format(script, fmt::arg("choices", cases.choices), fmt::arg("words", cases.words)));
  });
}

}  // namespace patchcensus
