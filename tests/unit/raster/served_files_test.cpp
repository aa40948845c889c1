#include "raster/sandboxed/served_files.h"

#include <gmock/gmock.h>

#include "raster/files/locations.h"

namespace patchcensus {
namespace {

bool is_served(const std::string& source, const std::string& name) {
  return may_be_fetched_for(name, source, {.untrusted = true});
}

TEST(ServedFiles, ASandboxGetsItsSourceAndItsSideFiles) {
  EXPECT_TRUE(is_served("https://a.org/x/m.tif", "https://a.org/x/m.tif.aux.xml"));
  EXPECT_TRUE(is_served("https://a.org/x/m.tif", "https://a.org/x/m.tfw"));
  EXPECT_TRUE(is_served("upload://m.tif", "upload://m.tfw"));
  EXPECT_TRUE(is_served("s3://b/tiles/", "s3://b/tiles/north/a.tif"));
  EXPECT_TRUE(is_served("file:///.maps/", "file:///.maps/a.tif"));
}

TEST(ServedFiles, OneThatHasBeenTakenOverGetsNothingElse) {
  const std::pair<const char*, const char*> tries[] = {
      {"https://a.org/x/m.tif", "https://a.org/x/other.tif"},
      {"https://a.org/x/m.tif", "file:///etc/patchcensus/worker.json"},
      {"https://a.org/map", "https://a.tfw"},
      {"https://a.org/x/", "https://a.org/x/%2e%2e/secret"},
      {"s3://b/tiles/", "s3://b/tiles/../store/secret"},
      {"s3://b/tiles/", "s3://b/store/secret"},
      {"file:///maps/", "file:///maps/a/../../etc/passwd"},
      {"upload://m.tif", "upload://../other/m.tfw"}};
  for (const auto& [source, name] : tries) EXPECT_FALSE(is_served(source, name)) << name;
}

TEST(ServedFiles, ASandboxIsNotToldTheQuery) {
  EXPECT_EQ(url_for_sandbox("https://a.org/m.tif?signature=secret", {.untrusted = true}),
            "https://a.org/m.tif?");
}

}  // namespace
}  // namespace patchcensus
