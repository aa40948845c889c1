// Answers a census in one request. A query acknowledges nothing, so it has no record in the ledger,
// needs no proof of the store, and writes nothing (journal/queries.md).
//
//     parse, resolve, place and plan -> gather the layers -> write the text -> answer
//     read the ledger ------------------------------------------------------->
//
// The read of the ledger begins after the query came, and the answer waits for it. If it shows that
// any name has changed, the query begins again. So it sees every change that was confirmed before.
// Nothing keeps its maps from being removed meanwhile. A version's cells never change, so that can
// only make it fail, and it then begins again too.
//
// Only the first step looks at the request, and it runs on another thread. So a request cannot hold
// up the loop, and if it crashes that thread, the loop can still tell the client not to try again.
#pragma once

#include "control/jobs.h"
#include "control/query/answers.h"
#include "control/query/backlog.h"
#include "control/tokens.h"

namespace patchcensus {

struct JobBody {
  Json request;           // The body of a job.
  SharedGeoJson geojson;  // Its polygons, if it had them inline.
  SentShapes shapes;
  bool explains = false;  // Only a query's may ask for that.
};

struct Query {
  Caller caller;
  std::string visitor;
  std::function<Result<JobBody>()> parse;  // Called once, on a thread that may block.
  uint64_t body_checksum = 0;              // By which one that has crashed a node is known again.
  Reserve reserve = reserve_nothing;
  Duration waited{};  // For the loop's thread, before it was asked.
  bool accepts_zstd =
      false;  // If so, an answer that does not begin with a brace is in zstd frames.
  std::string id;
  std::string traceparent;  // As traceparent_below gives it.
};

class Queries {
 public:
  static constexpr size_t computing_threads = 8;
  static constexpr size_t reading_threads = 96;  // For 300 picks a second from a store 0.2 s away.
  static constexpr size_t offload_threads = computing_threads + reading_threads;

  Queries(Context& context, Jobs& jobs, std::shared_ptr<Placer> placer);
  Queries(const Queries&) = delete;
  Queries& operator=(const Queries&) = delete;
  ~Queries() { context_.runner.on_ban = nullptr; }

  // Replies once, with the result's text or an error, unless the query is called off first by the
  // function that this returns.
  std::function<void()> ask(Query query, Reply<std::string> reply);

  [[nodiscard]] size_t count_awaiting_workers() const;

 private:
  struct Asked;
  struct Preparation;

  [[nodiscard]] std::shared_ptr<Asked> find(uint64_t number) const;

  // For a callback. It does nothing if the query has ended, or has begun again.
  template <class Then>
  auto for_this_try(const Asked& asked, const Then& then);

  [[nodiscard]] Result<> check_is_welcome(const Asked& asked);
  void on_ledger_read(Asked& asked, const Result<>& read);
  void begin(Asked& asked, std::optional<JobRecord> earlier = std::nullopt);
  [[nodiscard]] std::function<void()> way_to_step_aside(const Asked& asked,
                                                        const Gate::Place& place);
  void on_prepared(Asked& asked);
  void write_answer(Asked& asked);
  [[nodiscard]] Json explain(const Asked& asked, bool in_full) const;
  void log_if_slow(const Asked& asked, const Result<std::string>& answer);
  void fail_or_begin_again(Asked& asked, const Error& error);
  [[nodiscard]] bool may_wait_for_workers(const Asked& asked) const;
  void ban(const std::string& name, const Error& error);
  void refuse_for_a_while(const std::string& name, const Error& error);
  void sweep_later();
  void end_if_late(Asked& asked);
  void conclude(Asked& asked, Result<std::string> answer);
  void end(Asked& asked, Result<std::string> answer);

  struct Ban {
    Instant until;
    Error error;
  };

  Context& context_;
  Jobs& jobs_;
  std::shared_ptr<Placer> placer_;
  Gate gate_{context_.loop, computing_threads, /*spare=*/2};
  Gate reading_gate_{context_.loop, reading_threads, /*spare=*/32};
  Answers answers_{context_};
  WaitLimit wait_to_prepare_;
  WaitLimit wait_for_loop_;
  Backlog preparing_{computing_threads};
  std::map<std::string, Ban> banned_;  // By Asked::name.
  bool is_sweep_due_ = false;
  Instant next_slow_one_is_logged_ = Instant::min();
  uint64_t asked_so_far_ = 0;
  std::map<uint64_t, std::shared_ptr<Asked>> unanswered_;
};

}  // namespace patchcensus
