// The ledger: one linearizable map, and each process's unreliable way to it.
#pragma once

#include "ledger/owning_ledger.h"
#include "sim/process.h"
#include "store/store.h"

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

inline const std::string marks_folder = "ledger/marks/";

[[nodiscard]] inline std::string marks_key(Revision revision) {
  return fmt::format("{}{:010}", marks_folder, revision);
}

// Stands for the marks of a newer ledger that has taken over the store.
inline const std::string successors_folder = "ledger/successor/";

// After an error, the transaction has committed, will commit later, or never will.
class LedgerLink final : public OwningLedger {
 public:
  LedgerLink(World& world, Ledger& ledger, Store& store, Process& process)
      : world_(world), ledger_(ledger), store_(store), process_(process) {}

  Result<Answer> transact(const Transaction& transaction) override;

  // This ledger has no disks that could go back. Its marks are there for the judge.
  [[nodiscard]] uint64_t generation() const override { return 0; }
  [[nodiscard]] Revision marked_revision(uint64_t /*generation*/) const override { return marked_; }
  [[nodiscard]] Revision begin_marking() override { return answered_; }
  Result<> wait_until_marked(Revision revision) override;
  [[nodiscard]] std::string written_marks() const override { return marks_key(marked_); }
  Result<> check_marks(uint64_t generation, const std::string& marks) override;
  Result<> check_ownership(uint64_t generation) override;
  [[nodiscard]] uint64_t own_claim() const override { return 0; }
  [[nodiscard]] bool is_superseded(size_t /*node*/, uint64_t /*claim*/) const override {
    return false;
  }

  LedgerDamage damage;

 private:
  World& world_;
  Ledger& ledger_;
  Store& store_;
  Process& process_;
  Revision answered_ = absent;
  Revision marked_ = absent;
  bool may_lack_marks_ = true;
};

}  // namespace patchcensus::sim
