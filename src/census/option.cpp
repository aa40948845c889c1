#include "census/option.h"

#include <algorithm>

namespace patchcensus {

std::string flag_named(std::string name) {
  std::ranges::replace(name, '_', '-');
  return "--" + name;
}

std::string Option::flag() const {
  return other_flag.empty() ? flag_named(name) : other_flag;
}

Result<Json> check_request(std::span<const Option> options, const Json& request) {
  if (!request.is_object()) return fail(Problem::bad_input, "A job must be a JSON object.");
  for (const auto& [key, value] : request.items()) {
    if (std::ranges::find(options, key, &Option::name) == options.end()) {
      return fail(Problem::bad_input, "A job has no field '{}'; check its spelling.", key);
    }
  }
  Json checked = Json::object();
  for (const Option& option : options) {
    const auto given = request.find(option.name);
    const Json& value = given == request.end() || given->is_null() ? option.fallback : *given;
    if (!value.is_null()) {
      if (const Result<> sound = option.type.check(value); !sound) {
        return fail(Problem::bad_input, "The job's {} {}.", option.name, sound.error().message);
      }
      // A default that is turned off must stay so when the request is read again.
      if (value != false || option.fallback == true) checked[option.name] = value;
    }
    if (option.is_required && !checked.contains(option.name)) {
      return fail(Problem::bad_input, "The job needs \"{}\" ({}): {}", option.name, option.flag(),
                  option.help);
    }
  }
  return checked;
}

Json describe(const Option& option) {
  Json json = {{"name", option.name},      {"flag", option.flag()},
               {"type", option.type.name}, {"placeholder", option.type.placeholder},
               {"help", option.help},      {"schema", option.type.schema}};
  if (!option.fallback.is_null()) json["default"] = option.fallback;
  if (option.type.repeats) json["repeats"] = true;
  if (option.is_required) json["required"] = true;
  if (option.output != OutputKind::none) json["output"] = name_of(option.output);
  return json;
}

}  // namespace patchcensus
