#include "grid/class_names.h"

#include <cctype>

#include "base/text.h"
#include "base/valid_text.h"
#include "grid/known_legends.h"

namespace patchcensus {
namespace {

std::map<Code, std::string> plain_names(const Legend& legend) {
  std::map<Code, std::string> names;
  for (const auto& [code, style] : legend) {
    if (!names_a_class(style.name) && !names_no_data(style.name)) continue;
    std::string& name = names[code] = names_no_data(style.name) ? "" : in_lower_case(style.name);
    std::erase_if(name, [](unsigned char c) { return c < 0x80 && std::isalnum(c) == 0; });
  }
  return names;
}

std::string shown(const ClassStyle& style) {
  constexpr size_t longest = 80;
  return valid_text(style.name.substr(0, longest));
}

}  // namespace

std::map<Code, std::string> conflicts_between(const Legend& one, const Legend& other) {
  const auto are_alike = [](const auto& a, const auto& b) {
    return a.first == b.first && a.second.name == b.second.name;
  };
  if (std::ranges::equal(one, other, are_alike)) return {};
  const auto ours = plain_names(one);
  const auto theirs = plain_names(other);
  std::map<std::string_view, Code> unmatched;
  for (const auto& [code, name] : ours) {
    if (!name.empty()) unmatched.emplace(name, code);  // Any code may stand for no-data.
  }
  std::map<Code, std::string> found;
  for (const auto& [code, name] : theirs) {
    if (!ours.contains(code)) continue;
    if (ours.at(code) == name) {
      unmatched.erase(name);
    } else {
      found[code] = fmt::format("{} is '{}' in one and '{}' in the other", code,
                                shown(one.at(code)), shown(other.at(code)));
    }
  }
  for (const auto& [code, name] : theirs) {
    if (!unmatched.contains(name)) continue;
    found.emplace(code, fmt::format("'{}' is {} in one and {} in the other", shown(other.at(code)),
                                    unmatched.at(name), code));
  }
  return found;
}

void SettledNames::drop_from(std::map<Code, std::string>& conflicts) const {
  std::erase_if(conflicts, [&](const auto& each) { return are_all || codes.contains(each.first); });
}

std::string conflict_of_tile(const Legend& more, const Legend& all, const SettledNames& settled) {
  auto conflicts = conflicts_between(all, more);
  if (conflicts.empty()) return "";
  settled.drop_from(conflicts);
  if (conflicts.empty()) conflicts = conflicts_between(more, all);  // A moved name has two codes.
  settled.drop_from(conflicts);
  return conflicts.empty() ? "" : conflicts.begin()->second;
}

// Any name or colour wins over none, and "No data" over a vague name such as "Unclassified".
void add_legend_of_tile(const Legend& more, Legend& all) {
  const auto weight = [](const std::string& name) {
    return std::tuple(names_a_class(name), names_no_data(name), std::string_view(name));
  };
  for (const auto& [code, style] : more) {
    ClassStyle& ours = all[code];
    if (ours.name != style.name && weight(ours.name) < weight(style.name)) ours.name = style.name;
    ours.colour = std::max(ours.colour, style.colour);
  }
}

tl::unexpected<Error> tiles_conflict(std::string_view phrase) {
  return fail(
      Problem::bad_input,
      "Two tiles name their classes differently, as {}; bring them to the same codes, or if "
      "their codes do mean the same, read or import them with a --legend that names those codes.",
      phrase);
}

void LateNames::add(const Legend& names) {
  const std::lock_guard lock(mutex_);
  for (const auto& [code, style] : names) {
    if (names_no_data(style.name)) of_no_data_[code] = style;
  }
}

void LateNames::put_into(Legend& legend) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [code, style] : of_no_data_) legend[code] = style;
}

}  // namespace patchcensus
