// patchcensus legend
#include "census/class_options.h"
#include "cli/remote.h"
#include "grid/known_legends.h"

namespace patchcensus {
namespace {

Result<> list_products(const std::string& format) {
  std::vector<TableRow> rows{{"name", "product"}};
  Json titles;
  for (const KnownLegend& known : all_legends()) {
    rows.push_back({known.name, known.title});
    titles[known.name] = known.title;
  }
  return print_list(titles, rows, "ll", format);
}

Result<> print_legend(const std::string& name, const std::string& format) {
  const OptionType type = legend_of_classes();
  TRY_ASSIGN(const Json value, type.from_text(name));
  if (const Result<> sound = type.check(value); !sound) {
    return fail(Problem::bad_input, "The legend {}.", sound.error().message);
  }
  const Legend legend = legend_from(value);
  std::vector<TableRow> rows{{"class", "name", "colour"}};
  for (const auto& [code, style] : legend) {
    rows.push_back({std::to_string(code), style.name, style.colour});
  }
  Json json = json_of(legend);
  for (const auto& [code, to] : rules_of_legend(value)) {
    if (to == background_code) json[std::to_string(code)]["background"] = true;
  }
  return print_list(json, rows, "rll", format);
}

}  // namespace

void add_legend_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("legend", "List the known legends, or the classes of one");
  const auto name = std::make_shared<std::string>();
  const auto format = std::make_shared<std::string>();
  command.add_option("legend", *name, "As --legend takes it")->type_name("NAME|FILE");
  add_list_format_option(command, *format);
  const auto option = std::make_shared<std::string>();
  command.add_option("--as", *option, "Print a table of rules as the JSON of this option")
      ->check(CLI::IsMember({"reclass", "group"}));
  on_run(command, [=]() -> Result<> {
    if (option->empty())
      return name->empty() ? list_products(*format) : print_legend(*name, *format);
    TRY_ASSIGN(const Json rules,
               (*option == "group" ? named_groups() : reclass_rules()).from_text(*name));
    return print_to_stdout(rules.dump() + '\n');
  });
}

}  // namespace patchcensus
