// GET /v1/usage.
#include <ctime>

#include "api/routes.h"

namespace patchcensus {
namespace {

// What the ledger and the loop spend on a year of a few dozen users, roughly.
constexpr Duration time_to_read_usage = std::chrono::milliseconds(50);

bool is_date(const std::string& text) {
  tm date{};
  return strptime(text.c_str(), "%F", &date) && Usage::day_of(timegm(&date) * 1000) == text;
}

Result<std::string> day_in(const Call& call, const std::string& parameter, const char* usual) {
  std::string text = call.target.query.contains(parameter) ? call.target.text(parameter) : usual;
  if (is_date(text)) return text;
  if (const auto ago_ms = parse_time_span_ms(text))
    return Usage::day_of(call.context().surroundings.wall_clock_ms() - *ago_ms);
  return fail(Problem::bad_input, "'{}' must be a date such as 2027-01-31, or a time such as 30d.",
              parameter);
}

Json rows_for(const Call& call, UsedByUser users) {
  const LiveRecords& live = call.context().live();
  std::map<std::string, uint64_t> stored;
  for (const auto& [name, map] : live.maps) stored[map.record.owner] += map.record.size_bytes;
  for (const auto& [name, set] : live.region_sets)
    stored[set.record.owner] += set.record.size_bytes;
  for (const auto& [user, bytes] : stored) users.try_emplace(user);
  Json rows = Json::array();
  for (const auto& [user, used] : users) {
    if (!call.caller.may_act_for(user)) continue;
    rows.push_back({{"user", user},
                    {"core_seconds", static_cast<double>(used.core_microseconds) / 1e6},
                    {"queries", used.queries},
                    {"jobs", used.jobs},
                    {"sent_bytes", used.sent_bytes},
                    {"stored_bytes", stored[user]}});
  }
  return rows;
}

}  // namespace

void get_usage(const Call& call) {
  const auto since = day_in(call, "since", "30d");
  const auto until = day_in(call, "until", "0d");
  if (!since || !until) return call.refuse(since ? until.error() : since.error());
  call.services.throttle.charge(call.caller.user, time_to_read_usage);
  call.context().usage.write_now([=] {
    call.context().usage.read(*since, *until, call.replying([=](const UsedByUser& users) {
      return json_response(
          {{"since", *since}, {"until", *until}, {"users", rows_for(call, users)}});
    }));
  });
}

}  // namespace patchcensus
