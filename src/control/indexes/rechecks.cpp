#include "control/indexes/rechecks.h"

#include <spdlog/spdlog.h>

#include "analyses/request_tail.h"
#include "base/valid_text.h"
#include "control/indexes/listing.h"

namespace patchcensus {
namespace {

constexpr Duration pause_after_a_failed_recheck = std::chrono::minutes(1);

// Without indexes, and without what workers remember.
Order from_the_cells(Order order) {
  const std::string_view text = json_of_request(order.request);
  Json request = Json::parse(text, nullptr, false);
  request["no_reuse"] = true;
  order.request = request.dump() + order.request.substr(text.size());
  order.derived.clear();
  order.user = cluster_user;
  order.urgent = false;
  order.gives_way = true;
  return order;
}

// All of a layer's result but its `run`.
Result<Json> numbers_of(const std::shared_ptr<const WholeLayer>& layer) {
  const std::array names{LayerName()};
  TRY_ASSIGN(const auto text, answer_of(names, {layer}, Json::object(), {.has_layers = false}));
  Json document = Json::parse(text, nullptr, false);
  if (!document.is_object()) return fail(Problem::failed, "An answer is no JSON object.");
  document.erase("run");
  return document;
}

Result<bool> have_equal_numbers(const WholeLayers& some, const WholeLayers& others) {
  if (some.size() != others.size()) return fail(Problem::failed, "A layer is missing.");
  for (size_t layer = 0; layer < some.size(); ++layer) {
    TRY_ASSIGN(const Json one, numbers_of(some[layer]));
    TRY_ASSIGN(const Json other, numbers_of(others[layer]));
    if (one != other) return false;
  }
  return true;
}

}  // namespace

WholeLayers whole_layers_of(Outcome outcome) {
  if (outcome.layers.empty()) {
    outcome.document.erase("run");
    outcome.layers.push_back({on_one_line(outcome.document), "{}"});
  }
  WholeLayers layers;
  auto entry = std::make_move_iterator(outcome.entry_texts.begin());
  const auto end = std::make_move_iterator(outcome.entry_texts.end());
  for (LayerResult& result : outcome.layers) {
    const auto first =
        std::exchange(entry, entry + std::min(static_cast<ptrdiff_t>(result.regions), end - entry));
    layers.push_back(std::make_shared<WholeLayer>(WholeLayer{std::move(result), {first, entry}}));
  }
  return layers;
}

// The first is wanted, so a node that is seldom asked still checks one.
bool Rechecks::wants_one_from(const std::string& kind) {
  const uint32_t percent = std::min(context_.settings.recheck_percent, 100U);
  uint32_t& spent = percent_spent_[kind];
  const bool is_wanted = spent < percent;
  spent = spent + (is_wanted ? 100 : 0) - percent;
  return is_wanted;
}

bool Rechecks::is_idle() const {
  return context_.runner.cores() > 0 && leave_queries_idle_cores() &&
         std::ranges::all_of(context_.live().pending,
                             [](const auto& job) { return job.second.record.is_automatic(); });
}

void Rechecks::on_poll() {
  if (is_busy_) return;
  if (wrong_) return bar_maps();
  if (!running_.empty()) {
    const std::string reason = context_.runner.waiting_for(running_);
    if (reason.empty()) return;
    context_.runner.stop(running_);
    return give_up(reason);
  }
  if (samples_.empty() || context_.loop.now() < pause_until_ || !is_idle()) return;
  auto next = samples_.upper_bound(last_kind_);
  if (next == samples_.end()) next = samples_.begin();
  last_kind_ = next->first;
  start(std::move(samples_.extract(next).mapped()));
}

void Rechecks::start(Sample sample) {
  if (those_still_named(context_.live(), sample.maps).size() < sample.maps.size()) return;
  Order order = from_the_cells(sample.order);
  order.job_id = running_ = "query-" + context_.surroundings.random_id();
  order.submitted_ms = context_.surroundings.wall_clock_ms();
  context_.runner.start(order,
                        [this, kept = std::make_shared<const Sample>(std::move(sample))](
                            Result<Outcome> outcome) { on_outcome(kept, std::move(outcome)); });
}

void Rechecks::give_up(const std::string& reason) {
  running_.clear();
  ++context_.meters.indexes.rechecks_failed;
  pause_until_ = context_.loop.now() + pause_after_a_failed_recheck;
  spdlog::info("An answer from an index could not be computed again: {}", reason);
}

void Rechecks::on_outcome(const std::shared_ptr<const Sample>& sample, Result<Outcome> outcome) {
  if (!outcome) return give_up(outcome.error().message);
  running_.clear();
  const double core_seconds = outcome->document["run"].value("core_seconds", 0.0);
  IndexMeters& meters = context_.meters.indexes;
  meters.core_seconds += core_seconds;
  const double own_cores = std::max(context_.runner.cores(), 1U) *
                           (context_.settings.recheck_percent / 100.0) /
                           context_.settings.control_nodes;
  pause_until_ =
      context_.loop.now() + ceil<Duration>(std::chrono::duration<double>(core_seconds / own_cores));
  is_busy_ = true;
  context_.look_gate.offload(
      cluster_user,
      [sample, again = whole_layers_of(std::move(*outcome))] {
        return have_equal_numbers(sample->answer, again);
      },
      [this, sample, &meters](const Result<bool>& are_equal) {
        is_busy_ = false;
        if (!are_equal) return give_up(are_equal.error().message);
        ++(*are_equal ? meters.rechecks_equal : meters.rechecks_different);
        if (*are_equal) return;
        wrong_ = sample;
        spdlog::error(
            "An answer about the map {} differs from what its cells give, so it loses its "
            "indexes; please report this as a bug. The request was {}",
            sample->maps.front().name,
            shortened(std::string(json_of_request(sample->order.request)), 2000));
      });
}

void Rechecks::bar_maps() {
  Transaction barring = barring_of(context_.live(), wrong_->maps, wrong_->order.derived);
  if (!barring.writes()) return wrong_.reset();
  is_busy_ = true;
  context_.ledger.transact(std::move(barring), [this](const Result<Answer>& answer) {
    is_busy_ = false;
    if (answer && answer->held) wrong_.reset();
  });
}

}  // namespace patchcensus
