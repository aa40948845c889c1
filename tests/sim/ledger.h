// The ledger: one linearizable map, and each process's unreliable way to it.
#pragma once

#include "ledger/key_value.h"
#include "sim/process.h"

namespace patchcensus::sim {

class Ledger final : public KeyValue {
 public:
  Result<Answer> transact(const Transaction& transaction) override;

  std::function<void(const Transaction&)> on_commit;

 private:
  void write(const Transaction& transaction);
  void read(const Read& read, Answer& answer) const;

  std::map<std::string, Entry> entries_;
  Revision revision_ = 1;
};

// A damaged disk under one node's member of the ledger. About half of the keys are affected.
struct LedgerDamage {
  enum class Kind { none, missing, flipped_key, flipped_value };

  Kind kind = Kind::none;
  uint64_t salt = 0;         // Chooses the keys.
  std::string spared = "-";  // Keys with this prefix are never affected.

  void apply_to(Answer& answer) const;
};

// After an error, the transaction has committed, will commit later, or never will.
class LedgerLink final : public KeyValue {
 public:
  LedgerLink(World& world, Ledger& ledger, Process& process)
      : world_(world), ledger_(ledger), process_(process) {}

  Result<Answer> transact(const Transaction& transaction) override;

  LedgerDamage damage;

 private:
  World& world_;
  Ledger& ledger_;
  Process& process_;
};

}  // namespace patchcensus::sim
