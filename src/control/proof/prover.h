// Gets a control node its proof (proof.h), in rounds. All who ask meanwhile share the next round.
//
// A round has two steps, and the calls of each go side by side (journal/two-step-proof.md):
//
//     1. Write a fresh stamp (store/stamps.h), and the ledger's marks (ledger/witness.h).
//     2. A majority of the control nodes each find both in their own store (peers.h). They read
//        beside the marks that our ledger still owns it, and that no clone has replaced us. The
//        live store is the one that a majority shares. No clock is involved, so a copy of any age
//        is found out. This node also sees that the store has all that any node has confirmed
//        (stamped_ledger.h), and that it is whole if it is at a new place (store_place.h).
//
// Whoever takes over the store, goes on alone or claims a node also writes first and looks second,
// so one of us sees the other. tests/planted/proof_model.py tries every order of these calls.
//
// After a round that failed, the store takes no data from this node until one succeeds. A node that
// is shown to have a copy takes no work at all, and the others take over its jobs.
//
// A full store may refuse even an empty stamp, and must still be emptied. The node then has no
// proof, but goes on trusting its store if that is not behind the stores of a majority.
#pragma once

#include <mutex>

#include "control/proof/peers.h"
#include "control/proof/proof.h"
#include "control/proof/sightings.h"
#include "control/proof/stamped_ledger.h"
#include "store/cluster_store.h"

namespace patchcensus {

// It listens to the engine, and passes on whatever is not for it.
class Prover final : public Proof, public EngineListener {
 public:
  // Three for a round, one for removing old stamps, and two for each of up to six other nodes.
  static constexpr int offload_threads = 16 + Sightings::offload_threads;

  struct Parts {
    Loop& loop;
    Engine& engine;
    EngineListener& next;
    ClusterStore& store;
    Store& timely_store;  // The same, with deadlines (store/deadlines.h).
    OwningLedger& ledger;
    std::function<uint64_t()> random;
  };

  // Begins when the loop runs.
  Prover(Parts parts, const PeerSettings& settings);

  // What the rest of the node must use.
  [[nodiscard]] StampedLedger& ledger() { return stamped_; }

  // For those who ask again anyway. Without proof, `then` is not called.
  void once_proven(std::function<void()> then);

  void prove(Reply<std::string> reply) override;
  void prove_written(std::function<void()> on_stamped, Reply<std::string> reply) override;
  void ask_others(const std::vector<std::string>& keys, bool are_stored,
                  const Reply<>& reply) override {
    sightings_.ask(keys, are_stored, quickest_, reply);
  }
  [[nodiscard]] std::string newest_stamp() const override {
    return last_proven_ ? last_proven_->key() : "";
  }
  [[nodiscard]] bool is_current() const override;
  [[nodiscard]] Duration usual_time() const override { return round_time_; }
  [[nodiscard]] std::string doubt() const override { return doubt_; }
  [[nodiscard]] bool is_checking_store() const override { return place_.is_checking(); }
  [[nodiscard]] bool has_begun() const override { return has_begun_; }
  [[nodiscard]] uint64_t generation() const override { return parts_.ledger.generation(); }
  [[nodiscard]] Revision marked_revision(uint64_t generation) const override {
    return generation == marked_.generation ? marked_.revision : absent;
  }
  [[nodiscard]] Result<> check_ownership(uint64_t generation) override {
    return parts_.ledger.check_ownership(generation);
  }

  void on_lane_up(Lane lane) override;
  void on_lane_down(Lane lane) override { parts_.next.on_lane_down(lane); }
  void on_message(Lane lane, std::string message) override;

 private:
  struct Prepared {
    StoreQuestion question;
    std::optional<Error> refusal;  // Of the stamp, if the question has none.
    Result<Revision> marked = absent;
  };

  struct Marked {
    uint64_t generation = 0;
    Revision revision = absent;

    friend auto operator<=>(const Marked&, const Marked&) = default;
  };

  using Answers = std::map<uint32_t, StoreAnswer>;  // By node.

  struct Askers {
    std::vector<Reply<std::string>> replies;
    std::vector<std::function<void()>> on_stamped;
  };

  struct Round {
    Instant began;
    Askers askers;
    std::optional<Prepared> prepared;
    Instant asked;
    Answers answers;
    int own_checks_left = 0;
    Result<> own_checks;
    bool has_waited_enough = false;
  };

  void want_round();
  void begin_round();
  [[nodiscard]] Result<Prepared> prepare(uint64_t id, uint64_t nonce, bool is_in_doubt,
                                         bool needs_marks);
  [[nodiscard]] Result<Stamp> next_stamp(uint64_t nonce, bool is_in_doubt);
  [[nodiscard]] Result<> put_stamp(const Stamp& stamp) const;
  [[nodiscard]] std::optional<Stamp> exchange_last_written(const std::optional<Stamp>& stamp);
  void begin_own_check(std::function<Result<>()> check);
  void on_prepared(const Prepared& prepared);
  void keep_asking(uint64_t id, NodeSet nodes);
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
  StampedLedger stamped_{parts_.ledger, parts_.timely_store, place_};
  Peers peers_;
  Sightings sightings_;
  NodeSet quickest_ = all_nodes;  // Those whose answers settled the last round.
  Instant all_asked_;

  Askers waiting_;  // For the next round.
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
  Marked marked_;
  std::optional<Stamp> last_proven_;
  std::mutex mutex_;                   // A prepare() that hung may wake beside a later one.
  std::optional<Stamp> last_written_;  // Unless it was proven.
  bool is_removing_ = false;
};

}  // namespace patchcensus
