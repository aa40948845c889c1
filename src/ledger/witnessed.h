// A KeyValue whose answers stay true when a control node returns with an old disk.
//
// etcd answers once a majority has a write. If one of that majority then forgets it, the rest can
// be outvoted. So we hold each answer back until one of these is so:
//
//   - Every member has the write, so that it takes a majority of old disks to lose it. This is the
//     usual case, and costs one round trip. The witness is told at once, but we do not wait.
//   - The witness has it in the marks of a majority, none of whom can then vote without it. This
//     costs a put in the store, and is how we go on while a member is down or slow.
//
// The first is enough for reads and for the nodes' own writes, which so go on without the store.
// A client's change is confirmed, and a job's end is shown, only after wait_until_marked(), which
// insists on the second.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "ledger/etcd_gateway.h"
#include "ledger/owning_ledger.h"
#include "ledger/witness.h"

namespace patchcensus {

class Witnessed final : public OwningLedger {
 public:
  // `members` are in the order of the witness's nodes.
  Witnessed(KeyValue& inner, std::vector<EtcdGateway> members, Witness& witness);
  ~Witnessed() override;

  [[nodiscard]] Result<Answer> transact(const Transaction& transaction) override;
  [[nodiscard]] uint64_t generation() const override { return generation_; }
  [[nodiscard]] Revision marked_revision(uint64_t generation) const override;
  [[nodiscard]] Revision begin_marking() override;
  [[nodiscard]] Result<> wait_until_marked(Revision revision) override;
  [[nodiscard]] std::string written_marks() const override;
  [[nodiscard]] Result<> check_marks(uint64_t generation, const std::string& marks) override;
  [[nodiscard]] Result<> check_ownership(uint64_t generation) override;
  [[nodiscard]] uint64_t own_claim() const override { return witness_.own_claim(); }
  [[nodiscard]] bool is_superseded(size_t node, uint64_t claim) const override {
    return witness_.is_superseded(node, claim);
  }

  // Starts to ask the members whether they have this revision, as an answer will soon need.
  void look_for(Revision revision);

 private:
  // How far one member has come. Each revision is at most the one above it.
  struct Progress {
    std::optional<LogPosition> position;  // On its disk, and no earlier than `seen`.
    Revision seen = absent;
    Revision marked = absent;
    std::optional<LogPosition> mark;  // That was written for it.

    // Seen again after it was marked. Without this, the member might have restarted on an old
    // disk while the mark was on its way, and found nothing against it.
    Revision confirmed = absent;
  };

  Result<> wait_until_safe(Revision revision, bool mark_at_once);
  [[nodiscard]] Revision reached_by(size_t members, Revision Progress::* stage) const;
  [[nodiscard]] size_t majority() const { return members_.size() / 2 + 1; }

  [[nodiscard]] Result<> check_last_seen_owner(uint64_t generation) const;
  [[nodiscard]] Result<> check_nobody_goes_alone() const;

  void follow(size_t node);
  [[nodiscard]] bool is_of_our_generation(const MemberStatus& status);
  Result<Marks> record_if_ours(const Marks& positions);
  void keep_marking();
  void keep_tidy();

  KeyValue& inner_;
  const std::vector<EtcdGateway> members_;
  Witness& witness_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Progress> progress_;
  Revision to_see_ = absent;
  Revision to_mark_ = absent;
  std::atomic<uint64_t> generation_ = 0;  // The newest that a member has shown.
  std::chrono::steady_clock::time_point last_shown_;
  bool is_marking_ = false;
  std::atomic<int> transactions_ = 0;  // These two are since keep_tidy() last woke.
  bool has_had_trouble_ = false;
  std::string store_trouble_;
  bool stopping_ = false;

  std::vector<std::jthread> threads_;
};

}  // namespace patchcensus
