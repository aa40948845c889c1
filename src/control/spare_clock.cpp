#include "control/spare_clock.h"

#include <spdlog/spdlog.h>

#include "ledger/keys.h"

namespace patchcensus {

void set_clock(Transaction& transaction, const ClockRecord& clock) {
  transaction.puts.push_back({keys::clock, encode_record(clock)});
  transaction.puts.push_back({keys::spare_clock, encode_record(clock)});
}

void SpareClock::on_poll() {
  const auto* damage = find_in(context_.live().undecodable, keys::clock);
  if (!damage || std::exchange(is_mending_, true)) return;
  context_.ledger.get(keys::spare_clock, [this, revision = damage->revision](const auto& spare) {
    put_back(spare.value_or(std::nullopt), revision);
  });
}

void SpareClock::put_back(const std::optional<Entry>& spare, Revision damaged) {
  const auto stored = decode_record<ClockRecord>(spare.value_or(Entry{keys::spare_clock}));
  is_mending_ = stored.has_value();
  if (!stored) return;
  Transaction mending{.conditions = {{keys::clock, damaged}}};
  set_clock(mending, stored->record);
  context_.ledger.transact(mending, [this](const Result<Answer>& answer) {
    is_mending_ = false;
    if (answer && answer->held)
      spdlog::warn("The ledger's record {} was unreadable, and has been mended.", keys::clock);
  });
}

}  // namespace patchcensus
