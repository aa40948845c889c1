#include "control/query/explanation.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <set>

namespace patchcensus {
namespace {

Json step_as_json(const TraceStep& step, int64_t zero_microseconds) {
  const auto start = static_cast<int64_t>(step.start_microseconds) - zero_microseconds;
  Json json = {{"step", step.what},
               {"start", static_cast<double>(std::max<int64_t>(start, 0)) / 1e6},
               {"seconds", static_cast<double>(step.length_microseconds) / 1e6}};
  if (!step.node.empty()) json["node"] = step.node;
  if (step.reads > 0)
    json.update({{"reads", step.reads}, {"bytes", step.bytes}, {"repeats", step.repeats}});
  return json;
}

}  // namespace

std::string traceparent_below(std::string_view clients, std::string_view query_id) {
  constexpr std::string_view form = "xx-xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx-xxxxxxxxxxxxxxxx-xx";
  const auto fits = [](char letter, char wanted) {
    return wanted == '-' ? letter == '-'
                         : (letter >= '0' && letter <= '9') || (letter >= 'a' && letter <= 'f');
  };
  // A later version may add fields.
  if (clients.size() > form.size() && clients[form.size()] == '-' && !clients.starts_with("00"))
    clients = clients.substr(0, form.size());
  if (!std::ranges::equal(clients, form, fits) || clients.starts_with("ff")) return "";
  const std::string_view trace_id = clients.substr(3, 32);
  for (const std::string_view id : {trace_id, clients.substr(36, 16)}) {
    if (id.find_first_not_of('0') == std::string_view::npos) return "";
  }
  return fmt::format("00-{}-{}-{}", trace_id, query_id, clients.substr(53));
}

void Explanation::add_own_step(const char* what, Instant start, Instant end) {
  own_.add(TraceStep{.what = what,
                     .start_microseconds = static_cast<uint64_t>(start.time_since_epoch().count()),
                     .length_microseconds = static_cast<uint64_t>((end - start).count())});
}

void Explanation::operator+=(const Explanation& other) {
  own_ += other.own_;
  traced_ += other.traced_;
}

void Explanation::add_route(const std::string& map_folder, const char* route) {
  own_.routes.push_back({map_folder, route});
}

void Explanation::add_piece(Instant ordered, Instant started, Instant ended, const Trace& trace) {
  if (started - ordered >= std::chrono::milliseconds(1)) add_own_step("queue", ordered, started);
  add_own_step("piece", started, ended);
  traced_ += trace;
}

std::string Explanation::route_of(const std::string& map_folder) const {
  std::set<std::string_view> routes;
  for (const Trace* trace : {&own_, &traced_}) {
    for (const TraceRoute& each : trace->routes) {
      if (each.map_folder == map_folder) routes.insert(each.route);
    }
  }
  return routes.empty() ? "cells" : fmt::to_string(fmt::join(routes, "+"));
}

Json Explanation::timeline(Start start, bool with_other_nodes) const {
  Json::array_t steps;
  for (const TraceStep& step : own_.steps)
    steps.push_back(step_as_json(step, start.instant.time_since_epoch().count()));
  for (const TraceStep& step : traced_.steps) {
    if (with_other_nodes) steps.push_back(step_as_json(step, start.wall_clock_ms * 1000));
  }
  std::ranges::stable_sort(steps, {}, [](const Json& step) { return step["start"].get<double>(); });
  return steps;
}

std::string timeline_on_one_line(const Json& timeline) {
  std::vector<std::string> steps;
  for (const Json& step : timeline) {
    std::string& text = steps.emplace_back(
        fmt::format("{:.3f}+{:.3f} {}", step["start"].get<double>(), step["seconds"].get<double>(),
                    step["step"].get<std::string>()));
    if (step.contains("node")) text += " on " + step["node"].get<std::string>();
    if (!step.contains("reads")) continue;
    text += fmt::format(" ({} reads, {} bytes, {} repeats)", step["reads"].dump(),
                        step["bytes"].dump(), step["repeats"].dump());
  }
  return fmt::to_string(fmt::join(steps, "; "));
}

}  // namespace patchcensus
