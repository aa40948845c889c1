// The routes that take GeoJSON. Their bodies are large, so they are read only once the token has
// passed, within an allowance, and parsed away from the loop's thread.
#include "api/documents.h"
#include "api/routes.h"
#include "control/maps.h"
#include "control/names.h"
#include "control/region_sets.h"
#include "net/sha256.h"

namespace patchcensus {
namespace {

// A job has room for 100,000 circles of 64 vertices. A set is parsed again for each job on it.
constexpr uint64_t max_job_bytes = uint64_t{320} << 20;
constexpr uint64_t max_set_bytes = uint64_t{64} << 20;
constexpr uint64_t memory_per_byte = 6;  // Of the text and of what it is parsed into.

using UseText = std::function<void(const Call&, const std::string&)>;

Error no_room() {
  return {Problem::unavailable, "This node is taking all that it can; try again."};
}

// Text of few bytes and many values needs more memory than was set aside for its length.
void use_if_there_is_room(Call call, const std::string& text, const UseText& use) {
  const uint64_t needed = bytes_when_parsed(text);
  const uint64_t held = memory_per_byte * text.size();
  if (needed > max_geojson_memory_bytes) {
    return call.exchange->respond(problem_response(
        413, "The regions hold more values than a node can; simplify or split them."));
  }
  const auto more = call.services.geojson_memory.take(needed - std::min(needed, held));
  if (!more) return call.refuse(no_room());
  call.share = std::make_shared<std::array<std::shared_ptr<void>, 2>>(std::array{call.share, more});
  use(call, text);
}

// `use` runs on a thread that may block. The memory is held until the call's last copy is dropped.
void with_text(Call call, uint64_t most_bytes, const UseText& use) {
  const uint64_t bytes =
      call.text ? call.text->size() : call.exchange->head().content_bytes.value_or(max_set_bytes);
  call.share = call.services.geojson_memory.take(memory_per_byte * std::min(bytes, most_bytes));
  if (!call.share) return call.refuse(no_room());
  if (call.text)
    return call.services.run_quick([call, use] { use_if_there_is_room(call, *call.text, use); });
  call.exchange->read_body(std::min(bytes, most_bytes), [call, use](std::string text) {
    call.services.run_bulk(
        [call, use, text = std::move(text)] { use_if_there_is_room(call, text, use); });
  });
}

void parse_and_submit(Call call, const std::string& text) {
  auto whole = parse_large_json(text);
  if (!whole) return call.refuse(whole.error());
  SharedGeoJson geojson;
  if (whole->contains("regions") && (*whole)["regions"].is_object()) {
    geojson = std::make_shared<LargeJson>(std::move((*whole)["regions"]));
    whole->erase("regions");
  }
  const std::string rest = whole->dump();
  if (rest.size() > max_json_bytes) {
    return call.exchange->respond(problem_response(
        413, fmt::format("Apart from its regions, a job may have {} bytes at most; send less.",
                         max_json_bytes)));
  }
  const auto request = parse_body(rest);
  if (!request) return call.refuse(request.error());
  call.body = *request;
  const bool may_repeat = geojson && call.exchange->head().idempotency_key;
  const std::string hash = may_repeat ? sha256_of(geojson->dump()) : "";
  call.context().loop.after({},
                            [call, geojson, hash] { submit_with_regions(call, geojson, hash); });
}

Result<RegionSetRecord> record_for(const Call& call, const std::string& text) {
  TRY_ASSIGN(const LargeJson geojson, parse_large_json(text));
  const auto features = geojson.find("features");
  if (features == geojson.end() || !features->is_array() || features->empty()) {
    return fail(Problem::bad_input, "The regions must be a GeoJSON FeatureCollection.");
  }
  return RegionSetRecord{.name = call.parts.front(),
                         .owner = call.caller.user,
                         .features = features->size(),
                         .size_bytes = text.size(),
                         .checksum = checksum(text)};
}

// From any thread.
void enter_set(const Call& call, const std::string& upload_id, Result<RegionSetRecord> set) {
  call.context().loop.after({}, [call, upload_id, set]() mutable {
    const auto reply = [call, upload_id](const Result<RegionSetRecord>& entered) {
      abandon_if_open(call.context(), call.caller, upload_id);
      call.replying([](const auto& record) { return json_response(document_of(record)); })(entered);
    };
    if (!set) return reply(set);
    set->upload_id = upload_id;
    set->stored_ms = call.context().surroundings.wall_clock_ms();
    enter_region_set(
        call.context(), call.caller, *set, call.target.query.contains("overwrite"),
        [reply, set](const Result<>& done) { reply(done ? set : fail(done.error())); });
  });
}

}  // namespace

void submit_large_census(const Call& call) {
  with_text(call, max_job_bytes, parse_and_submit);
}

void put_region_set(const Call& call) {
  if (const auto named = check_name("set of regions", call.parts.front()); !named) {
    return call.refuse(named.error());
  }
  with_text(call, max_set_bytes, [](const Call& held, const std::string& body) {
    const auto set = record_for(held, body);
    if (!set) return held.refuse(set.error());
    const auto text = std::make_shared<const std::string>(body);
    const auto store_in = [held, set, text](const Result<std::string>& upload) {
      if (!upload) return held.refuse(upload.error());
      held.services.run_bulk([=] {
        const auto written = write_region_set(held.context().store, *upload, *text);
        enter_set(held, *upload, written ? set : fail(written.error()));
      });
    };
    held.context().loop.after({},
                              [=] { begin_brief_upload(held.context(), held.caller, store_in); });
  });
}

void list_region_sets(const Call& call) {
  Json sets = Json::array();
  for (const auto& [name, set] : call.context().live().region_sets) {
    sets.push_back(document_of(set.record));
  }
  call.exchange->respond(json_response({{"regions", sets}}));
}

void get_region_set(const Call& call) {
  const auto set = find_region_set(call.context().live(), call.parts.front());
  if (!set) return call.refuse(set.error());
  call.services.run_bulk([call, set] {
    call.replying([](const std::string& text) {
      return Response{200, {{"Content-Type", "application/geo+json"}}, text};
    })(read_region_set(call.context().store, set->record));
  });
}

void remove_region_set(const Call& call) {
  delete_region_set(call.context(), call.caller, call.parts.front(),
                    call.replying([] { return Response{204}; }));
}

}  // namespace patchcensus
