// What a check of the store names, and which of that an operator has accepted.
//
// A list of losses is text, with one line for each: its flaw, its key and its purpose, between
// tabs.
//
//     missing    maps/5f3a9c0e12b47d68/91c2/0-7be1d3a4c2f09e55.cells    the map land
#pragma once

#include <array>
#include <set>

#include "ledger/key_value.h"

namespace patchcensus {

// `unreadable`: the store answers for other objects, but denies this one or fails to read its file.
enum class Flaw : uint8_t { missing, damaged, unreadable, archived };

inline constexpr std::array<std::string_view, 4> flaw_names{"missing", "damaged", "unreadable",
                                                            "archived"};

struct Loss {
  Flaw flaw = Flaw::missing;
  std::string key;
  std::string purpose;
  std::string cause;  // Of an object that is unreadable.

  [[nodiscard]] std::string_view flaw_name() const { return flaw_names[static_cast<size_t>(flaw)]; }
  [[nodiscard]] std::string id() const { return fmt::format("{}/{}", flaw_name(), key); }
  [[nodiscard]] std::string line() const;
  [[nodiscard]] std::string sentence() const;
};

// Problem::bad_input, with the number of a line that is not a loss.
[[nodiscard]] Result<std::vector<Loss>> parse_losses(std::string_view lines);

// `place` is ClusterStore::place(). An acceptance holds only there, since what is lost or archived
// in one copy says nothing about the next. These block.
//
// The list replaces the one for that place. Other places keep only what it also has.
[[nodiscard]] Result<> accept_losses(KeyValue& ledger, const std::string& place,
                                     const std::vector<Loss>& losses);

// The ids of those accepted at that place, or without one, at any.
[[nodiscard]] Result<std::set<std::string>> accepted_losses(
    KeyValue& ledger, const std::optional<std::string>& place);

}  // namespace patchcensus
