// What each path does. docs/openapi.json describes them, and a test holds the two together.
#pragma once

#include <span>
#include <string_view>

#include "api/call.h"

namespace patchcensus {

enum class Access {
  open,        // No token.
  token,       // Checked against the ledger as it is now.
  submission,  // Checked by the transaction that enters the job.
  query,       // Checked by the query's own read of the ledger.
  picture,     // As token, but in batches, so that panning a map does not load the ledger.
};

enum class Body {
  unread,             // The route reads it, if it wants one.
  json,               // Parsed into Call::body.
  json_with_regions,  // The same, unless it may hold regions: then Call::body is null.
};

struct ApiRoute {
  std::string_view method;
  std::string_view path;  // "{name}" stands for one part of it.
  void (*handle)(const Call& call);
  Access access = Access::token;
  Body body = Body::unread;

  // A change is refused while the node has no proof (control/proof/proof.h). One that stops or
  // frees something is made all the same, and only its confirmation waits.
  bool cannot_wait = false;

  // So each try that is not confirmed leaves one behind, and we first make sure that it can be.
  bool makes_one_each_time = false;

  bool serves_role_query = false;
  bool only_asks = false;  // Though it has a body.

  [[nodiscard]] bool is_change() const {
    return method != "GET" && method != "HEAD" && access != Access::query && !only_asks;
  }
};

[[nodiscard]] std::span<const ApiRoute> api_routes();

// submit_routes.cpp
void submit_census(const Call& call);
void submit_import(const Call& call);
void submit_index(const Call& call);

// query_routes.cpp
void ask_query(const Call& call);
void ask_unlike_classes(const Call& call);

// class_table_route.cpp
void read_class_table(const Call& call);

// job_routes.cpp
void list_jobs(const Call& call);
void get_job(const Call& call);
void get_job_request(const Call& call);
void cancel_job(const Call& call);

// result_routes.cpp
void get_result(const Call& call);
void get_patches(const Call& call);
void get_output(const Call& call);
void get_job_regions(const Call& call);
void get_labels(const Call& call);

// map_routes.cpp
void list_maps(const Call& call);
void get_map(const Call& call);
void remove_map(const Call& call);
void put_legend(const Call& call);
void open_upload(const Call& call);
void put_upload_object(const Call& call);
void put_geotiff_piece(const Call& call);
void remove_upload(const Call& call);

// picture_routes.cpp
void get_layout(const Call& call);
void get_picture(const Call& call);

// page_routes.cpp
void get_page(const Call& call);
void get_page_asset(const Call& call);
void get_page_settings(const Call& call);
void list_metrics(const Call& call);

// monitoring_routes.cpp
void get_metrics(const Call& call);

// region_routes.cpp
void put_region_set(const Call& call);
void list_region_sets(const Call& call);
void get_region_set(const Call& call);
void remove_region_set(const Call& call);

// trash_routes.cpp
void get_trash(const Call& call);
void restore_trash_item(const Call& call);
void purge_trash_item(const Call& call);

// token_routes.cpp
void get_caller(const Call& call);
void list_tokens(const Call& call);
void create_token(const Call& call);
void revoke_token(const Call& call);

// usage_routes.cpp
void get_usage(const Call& call);

// cluster_routes.cpp
void get_cluster(const Call& call);
void get_health(const Call& call);
void get_readiness(const Call& call);
void get_openapi(const Call& call);

}  // namespace patchcensus
