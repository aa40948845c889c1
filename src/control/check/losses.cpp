#include "control/check/losses.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/text.h"
#include "ledger/keys.h"
#include "store/keys.h"

namespace patchcensus {
namespace {

constexpr size_t most_key_bytes = 1024;  // As in S3.
constexpr size_t keys_per_transaction = 256;

std::string prefix_of(const std::string& place) {
  return fmt::format("{}{:016x}/", keys::accepted, checksum(place));
}

std::string id_in(const std::string& key) {
  return key.substr(key.find('/', keys::accepted.size()) + 1);
}

}  // namespace

std::string Loss::line() const {
  return fmt::format("{}\t{}\t{}{}{}\n", flaw_name(), key, purpose, cause.empty() ? "" : "\t",
                     cause);
}

std::string Loss::sentence() const {
  return fmt::format("The object {} of {} is {}.{}{}", key, purpose, flaw_name(),
                     cause.empty() ? "" : " ", cause);
}

Result<std::vector<Loss>> parse_losses(std::string_view lines) {
  if (constexpr std::string_view mark = "\xef\xbb\xbf"; lines.starts_with(mark))
    lines.remove_prefix(mark.size());
  std::vector<Loss> losses;
  size_t number = 0;
  for (const std::string_view line : split(lines, '\n')) {
    ++number;
    if (trimmed(line).empty()) continue;
    const auto fields = split(trimmed(line), '\t');
    const auto* const flaw = std::ranges::find(flaw_names, fields.front());
    const std::string_view key = fields.size() > 1 ? fields[1] : "";
    if (flaw == flaw_names.end() || key.empty() || key.size() > most_key_bytes ||
        !(check_key(key) || check_folder(key))) {
      return fail(Problem::bad_input,
                  "Line {} is not a flaw, a tab and a key; give the lines that `patchcensus store "
                  "check` prints.",
                  number);
    }
    losses.push_back({static_cast<Flaw>(flaw - flaw_names.begin()), std::string(key)});
  }
  return losses;
}

Result<> accept_losses(KeyValue& ledger, const std::string& place,
                       const std::vector<Loss>& losses) {
  std::set<std::string> ids;
  for (const Loss& loss : losses) ids.insert(loss.id());
  Transaction step;
  const auto commit_from = [&](size_t count) -> Result<> {
    if (step.puts.size() + step.removals.size() >= count)
      TRY(ledger.transact(std::exchange(step, {})));
    return {};
  };
  TRY_ASSIGN(const auto earlier, ledger.list(keys::accepted));
  for (const Entry& entry : earlier) {
    if (!ids.contains(id_in(entry.key))) step.removals.push_back(entry.key);
    TRY(commit_from(keys_per_transaction));
  }
  for (const std::string& id : ids) {
    step.puts.push_back({prefix_of(place) + id, ""});
    TRY(commit_from(keys_per_transaction));
  }
  return commit_from(1);
}

Result<std::set<std::string>> accepted_losses(KeyValue& ledger,
                                              const std::optional<std::string>& place) {
  TRY_ASSIGN(const auto entries, ledger.list(place ? prefix_of(*place) : keys::accepted));
  std::set<std::string> ids;
  for (const Entry& entry : entries) ids.insert(id_in(entry.key));
  return ids;
}

}  // namespace patchcensus
