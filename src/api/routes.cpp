#include "api/routes.h"

namespace patchcensus {
namespace {

ApiRoute at_once(ApiRoute route) {
  route.cannot_wait = true;
  return route;
}

ApiRoute without_a_key(ApiRoute route) {
  route.makes_one_each_time = true;
  return route;
}

ApiRoute as_a_question(ApiRoute route) {
  route.only_asks = true;
  return route;
}

ApiRoute for_all_roles(ApiRoute route) {
  route.serves_role_query = true;
  return route;
}

}  // namespace

std::span<const ApiRoute> api_routes() {
  static const std::vector<ApiRoute> all{
      for_all_roles({"POST", "/v1/query", ask_query, Access::query}),
      {"POST", "/v1/jobs", submit_census, Access::submission, Body::json_with_regions},
      {"GET", "/v1/jobs", list_jobs},
      {"GET", "/v1/jobs/{id}", get_job},
      {"GET", "/v1/jobs/{id}/request", get_job_request},
      at_once({"POST", "/v1/jobs/{id}/cancel", cancel_job}),
      {"GET", "/v1/jobs/{id}/result", get_result},
      {"GET", "/v1/jobs/{id}/patches", get_patches},
      {"GET", "/v1/jobs/{id}/outputs/{output}", get_output},
      {"HEAD", "/v1/jobs/{id}/outputs/{output}", get_output},
      {"GET", "/v1/jobs/{id}/regions", get_job_regions},
      {"GET", "/v1/jobs/{id}/labels", get_labels},
      as_a_question(
          {"POST", "/v1/unlike-classes", ask_unlike_classes, Access::token, Body::unread}),
      as_a_question({"POST", "/v1/class-tables", read_class_table}),
      {"POST", "/v1/maps", submit_import, Access::submission, Body::json},
      {"POST", "/v1/indexes", submit_index, Access::submission, Body::json},
      for_all_roles({"GET", "/v1/maps", list_maps}),
      for_all_roles({"GET", "/v1/maps/{name}", get_map}),
      {"DELETE", "/v1/maps/{name}", remove_map},
      {"PUT", "/v1/maps/{name}/legend", put_legend, Access::token, Body::json},
      for_all_roles({"GET", "/v1/maps/{name}/{version}/layout", get_layout}),
      for_all_roles({"GET", "/v1/maps/{name}/{version}/pictures/{level}/{across}/{down}",
                     get_picture, Access::picture}),
      for_all_roles({"GET", "/v1/regions", list_region_sets}),
      {"PUT", "/v1/regions/{name}", put_region_set},
      for_all_roles({"GET", "/v1/regions/{name}", get_region_set}),
      {"DELETE", "/v1/regions/{name}", remove_region_set},
      {"GET", "/v1/trash", get_trash},
      {"POST", "/v1/trash/{id}/restore", restore_trash_item},
      at_once({"DELETE", "/v1/trash/{id}", purge_trash_item}),
      without_a_key({"POST", "/v1/uploads", open_upload}),
      {"DELETE", "/v1/uploads/{id}", remove_upload},
      {"PUT", "/v1/uploads/{id}/{object}", put_upload_object},
      {"PUT", "/v1/uploads/{id}/{object}/{piece}", put_geotiff_piece},
      for_all_roles({"GET", "/v1/me", get_caller}),
      for_all_roles({"GET", "/v1/page", get_page_settings}),
      {"GET", "/v1/tokens", list_tokens},
      without_a_key({"POST", "/v1/tokens", create_token, Access::token, Body::json}),
      at_once({"DELETE", "/v1/tokens/{id}", revoke_token}),
      {"GET", "/v1/usage", get_usage},
      {"GET", "/v1/cluster", get_cluster},
      {"GET", "/v1/openapi.json", get_openapi, Access::open},
      {"GET", "/v1/metrics", list_metrics, Access::open},
      {"GET", "/", get_page, Access::open},
      {"GET", "/assets/{file}", get_page_asset, Access::open},
      {"GET", "/healthz", get_health, Access::open},
      {"GET", "/readyz", get_readiness, Access::open},
      {"GET", "/metrics", get_metrics, Access::open},
  };
  return all;
}

}  // namespace patchcensus
