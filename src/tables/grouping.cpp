#include "tables/grouping.h"

#include <set>

#include "grid/grid_bytes.h"

namespace patchcensus::tables {
namespace {

// Those of the legends, then the small numbers that groups and most reclasses have, then the map's
// own, and then round numbers.
DigestCodes usual_codes_for(std::span<const Code> classes,
                            std::span<const std::vector<Code>> legends) {
  std::vector<Code> codes;
  const auto add = [&](Code code) {
    if (is_class(code) && std::ranges::count(codes, code) == 0) codes.push_back(code);
  };
  if (classes.size() <= most_groups_merged) std::ranges::for_each(classes, add);
  for (const auto& legend : legends) std::ranges::for_each(legend, add);
  for (Code code = 0; code <= 15; ++code) add(code);
  std::ranges::for_each(classes, add);
  for (const Code code : {100, 255, 99, 20, 30, 40, 50, 200, -1}) add(code);
  for (Code code = 16; codes.size() < digests_kept; ++code) add(code);
  DigestCodes usual{};
  std::copy_n(codes.begin(), usual.size(), usual.begin());
  return usual;
}

// What a legend makes no-data is a group too, since another may keep it.
Grouping grouping_by(std::span<const Code> legend) {
  Grouping grouping;
  std::vector<Code>& codes = grouping.code_of_group;
  for (const Code code : legend) {
    const auto group = static_cast<Code>(std::ranges::find(codes, code) - codes.begin());
    if (group == std::ssize(codes)) codes.push_back(code);
    grouping.group_of_class.push_back(group);
  }
  return grouping;
}

}  // namespace

DigestCodes Grouping::digest_codes_of(SetId set) const {
  DigestCodes codes = usual_codes;
  if (!merges()) codes.back() = code_of_group[set];
  return codes;
}

std::optional<SetId> Grouping::set_of(Code code, std::span<const Code> code_of_class,
                                      Connectivity rule) const {
  if (only_rule.value_or(rule) != rule) return std::nullopt;
  std::optional<SetId> set;
  for (size_t i = 0; i < code_of_class.size(); ++i) {
    if (code_of_class[i] != code) continue;
    const Code group = group_of_class[i];
    if (!merges() && set.value_or(group) != group) return std::nullopt;
    set = merges() ? set.value_or(0) | bit_of(group) : group;
  }
  for (size_t i = 0; set && i < code_of_class.size(); ++i) {
    const Code group = group_of_class[i];
    const bool is_in_set = merges() ? (*set & bit_of(group)) != 0 : *set == group;
    if (is_in_set && code_of_class[i] != code) return std::nullopt;
  }
  return set && merges() && rule == Connectivity::eight ? std::optional<SetId>(*set | corners)
                                                        : set;
}

std::vector<Code> codes_of(const Reclass& reclass, std::span<const Code> classes) {
  std::vector<Code> codes;
  for (const Code code : classes) codes.push_back(reclassed(reclass, code));
  return codes;
}

std::optional<std::vector<Choice>> choose_entries(
    std::span<const Grouping> groupings, std::span<const Code> code_of_class, Connectivity rule,
    const std::function<bool(size_t grouping)>& usable, bool needs_digests) {
  const auto choose = [&](Code code) -> std::optional<Choice> {
    for (size_t i = 0; i < groupings.size(); ++i) {
      const auto set =
          !usable || usable(i) ? groupings[i].set_of(code, code_of_class, rule) : std::nullopt;
      if (!set) continue;
      const DigestCodes kept = groupings[i].digest_codes_of(*set);
      const auto digest = static_cast<size_t>(std::ranges::find(kept, code) - kept.begin());
      if (digest < kept.size() || code == background_code || !needs_digests)
        return Choice{code, *set, digest, i};
    }
    return std::nullopt;
  };
  std::vector<Choice> choices;
  for (const Code code : std::set(code_of_class.begin(), code_of_class.end())) {
    if (code == no_data) continue;
    const auto choice = choose(code);
    if (!choice) return std::nullopt;
    choices.push_back(*choice);
  }
  return choices;
}

std::vector<Grouping> choose_groupings(std::span<const Code> classes,
                                       std::span<const std::vector<Code>> legends, uint64_t cells) {
  std::vector<Grouping> all;
  const auto add = [&](std::span<const Code> legend, std::span<const std::vector<Code>> for_codes) {
    Grouping grouping = grouping_by(legend);
    grouping.usual_codes = usual_codes_for(classes, for_codes);
    if (is_worth_merging(grouping.size(), cells)) return all.push_back(grouping);
    for (const Connectivity rule : {Connectivity::eight, Connectivity::four}) {
      grouping.only_rule = rule;
      all.push_back(grouping);
    }
  };
  if (classes.empty()) return all;
  if (is_worth_merging(classes.size(), cells)) {
    add(classes, legends);
    return all;
  }
  add(classes, {});
  for (auto legend = legends.begin(); legend != legends.end(); ++legend) {
    const bool is_new = std::find(legends.begin(), legend, *legend) == legend;
    if (is_new && !std::ranges::equal(*legend, classes)) add(*legend, {legend, 1});
  }
  return all;
}

void write(Writer& out, const Grouping& grouping) {
  out.number(grouping.only_rule ? static_cast<uint64_t>(*grouping.only_rule) : 0);
  out.number(grouping.size());
  for (const Code code : grouping.code_of_group) write_code(out, code);
  for (const Code group : grouping.group_of_class) out.number(group);
  for (const Code code : grouping.usual_codes) write_code(out, code);
}

Grouping read_grouping(Reader& in, size_t classes) {
  Grouping grouping;
  const uint64_t rule = in.number();
  if (rule != 0) grouping.only_rule = rule == 4 ? Connectivity::four : Connectivity::eight;
  grouping.code_of_group.resize(in.number_up_to(rule == 0 ? most_groups_merged : max_classes));
  for (Code& code : grouping.code_of_group) code = read_code(in);
  in.require(grouping.size() > 0);
  grouping.group_of_class.resize(classes);
  for (Code& group : grouping.group_of_class)
    group = static_cast<Code>(in.number_up_to(grouping.size() - 1));
  for (Code& code : grouping.usual_codes) code = read_code(in);
  return grouping;
}

}  // namespace patchcensus::tables
