// Gets a control node its proof (proof.h), in rounds. All who ask meanwhile share the next round.
//
//     1. Put a fresh stamp in our store (store/stamps.h).
//     2. Ask the other control nodes whether it is in theirs (peers.h). The live store is the one
//        that a majority shares. No clock is involved, so a copy of any age is found out.
//     3. Meanwhile, see that the store has all that any node has confirmed (stamped_ledger.h),
//        and that it is whole if it is at a new place (store_place.h).
//     4. Meanwhile too, wait for its marks, and then read from them that our ledger still owns it.
//        That also shows whether any of these nodes has been replaced by a clone.
//
// After a round that failed, the store takes no data from this node until one succeeds. A node that
// is shown to have a copy takes no work at all, and the others take over its jobs.
//
// A full store may refuse even an empty stamp, and must still be emptied. The node then has no
// proof, but goes on trusting its store if that is not behind the stores of a majority.
#pragma once

#include <mutex>

#include "base/hang_watch.h"
#include "control/proof/peers.h"
#include "control/proof/proof.h"
#include "control/proof/stamped_ledger.h"
#include "store/cluster_store.h"

namespace patchcensus {

// It listens to the engine, and passes on whatever is not for it.
class Prover final : public Proof, public EngineListener {
 public:
  // Three for a round, one for mark(), one for removing old stamps, and for the questions of up to
  // six other nodes.
  static constexpr int offload_threads = 11;

  struct Parts {
    Loop& loop;
    Engine& engine;
    EngineListener& next;
    ClusterStore& store;
    OwningLedger& ledger;
    std::function<uint64_t()> random;
  };

  // Begins when the loop runs.
  Prover(Parts parts, const PeerSettings& settings);

  // What the rest of the node must use.
  [[nodiscard]] StampedLedger& ledger() { return stamped_; }

  // The key of the last stamp that was proven, or an empty string.
  [[nodiscard]] std::string newest_stamp() const { return last_proven_ ? last_proven_->key() : ""; }

  // For those who ask again anyway. Without proof, `then` is not called.
  void once_proven(std::function<void()> then);

  void prove(Reply<std::string> reply) override;
  [[nodiscard]] bool is_current() const override;
  [[nodiscard]] Duration usual_time() const override { return round_time_; }
  [[nodiscard]] std::string doubt() const override { return doubt_; }
  [[nodiscard]] bool is_checking_store() const override { return place_.is_checking(); }
  [[nodiscard]] bool has_begun() const override { return has_begun_; }
  [[nodiscard]] uint64_t generation() const override { return parts_.ledger.generation(); }
  [[nodiscard]] Revision marked_revision(uint64_t generation) const override {
    return generation == marked_.generation ? marked_.revision : absent;
  }
  void mark(Reply<> reply) override;
  [[nodiscard]] Result<> check_ownership(uint64_t generation) override {
    return parts_.ledger.check_ownership(generation);
  }

  void on_lane_up(Lane lane) override;
  void on_lane_down(Lane lane) override { parts_.next.on_lane_down(lane); }
  void on_message(Lane lane, std::string message) override;
  void on_task(Lane lane, Delivery delivery) override {
    parts_.next.on_task(lane, std::move(delivery));
  }

 private:
  struct Prepared {
    StoreQuestion question;
    std::optional<Error> refusal;  // Of the stamp, if the question has none.
    uint64_t generation = 0;
  };

  struct Marked {
    uint64_t generation = 0;
    Revision revision = absent;

    friend auto operator<=>(const Marked&, const Marked&) = default;
  };

  using Answers = std::map<uint32_t, StoreAnswer>;  // By node.

  struct Round {
    Instant began;
    std::vector<Reply<std::string>> replies;
    std::optional<Prepared> prepared;
    Instant asked;
    Answers answers;
    Marked marked;  // What had been looked at before the stamp was put.
    int own_checks_left = 3;
    Result<> own_checks;
    bool has_waited_enough = false;
  };

  void want_round();
  void begin_round();
  [[nodiscard]] Result<Prepared> prepare(uint64_t id, uint64_t nonce, bool is_in_doubt);
  [[nodiscard]] std::optional<Stamp> exchange_last_written(const std::optional<Stamp>& stamp);
  [[nodiscard]] Result<Marked> check_marks(uint64_t generation, bool writes_them);
  void on_own_check(const Result<>& checked);
  void on_prepared(const Prepared& prepared);
  void keep_asking(uint64_t id);
  void on_answer(uint32_t node, uint64_t id, const StoreAnswer& answer);
  [[nodiscard]] bool is_asking(uint64_t id) const;
  [[nodiscard]] size_t answers_of(bool agrees) const;
  [[nodiscard]] std::optional<Result<>> verdict_of_peers() const;
  [[nodiscard]] Result<> check_claims(const Answers& answers) const;
  void end_round_if_decided();
  void end_round(const Result<>& trusted);
  void set_doubt(const Result<>& trusted);
  void plan_removals();
  void remove_stamps_before(const Stamp& kept);

  const Parts parts_;
  const uint32_t node_;
  const uint32_t nodes_;
  const uint64_t life_ = parts_.random() >> 32;  // See Stamp::life.
  StorePlace place_{parts_.ledger, parts_.store, parts_.loop};
  StampedLedger stamped_{parts_.ledger, parts_.store, place_};
  Peers peers_;
  HangWatch calls_{parts_.loop};

  std::vector<Reply<std::string>> waiting_;  // For the next round.
  std::optional<Round> round_;
  bool is_round_wanted_ = false;
  bool is_round_planned_ = false;
  uint64_t question_id_;
  Duration pause_{};       // Before the next round.
  Duration round_time_{};  // Of the last that succeeded.
  Duration patience_;      // With the other nodes.

  std::string doubt_;
  bool has_begun_ = false;
  bool has_proof_ = false;  // From the last round.
  Marked looked_at_;        // It counts once a later round has succeeded.
  Marked marked_;
  std::optional<Stamp> last_proven_;
  std::mutex mutex_;                   // A prepare() that hung may wake beside a later one.
  std::optional<Stamp> last_written_;  // Unless it was proven.
  bool is_removing_ = false;
};

}  // namespace patchcensus
