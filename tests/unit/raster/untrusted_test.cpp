#include <utility>

#include <cpl_vsi.h>
#include <sys/inotify.h>
#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <cstring>
#include <mutex>
#include <thread>

#include "base/text.h"
#include "raster/crs/geo_tags.h"
#include "raster/files/side_files.h"
#include "raster/vector/region_geometry.h"
#include "unit/raster/sample_files.h"

namespace patchcensus {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::Each;
using testing::HasSubstr;
using testing::StartsWith;

// Serves ranges of one file under every name but those of side files, or else fails in the way that
// it is told to.
class WebServer {
 public:
  explicit WebServer(const std::string& path) : bytes_(bytes_of(path)) {
    accept();
    thread_ = std::thread([this] { io_.run(); });
  }
  ~WebServer() {
    io_.stop();
    thread_.join();
  }

  [[nodiscard]] std::string url() const { return url_; }
  [[nodiscard]] std::vector<std::string> requests() {
    const std::lock_guard lock(mutex_);
    return requests_;
  }

  std::atomic<int> status = 206;

 private:
  void accept() {
    acceptor_.async_accept([this](boost::system::error_code error, tcp::socket socket) {
      std::string request;
      asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n", error);
      asio::write(socket, asio::buffer(answer(request)), error);
      accept();
    });
  }

  std::string answer(const std::string& request) {
    const std::lock_guard lock(mutex_);
    requests_.push_back(request);
    if (is_side_file(split(request, ' ').at(1)))
      return "HTTP/1.1 404 -\r\nConnection: close\r\n\r\n<Error><Code>NoSuchKey</Code></Error>";
    size_t first = 0;
    size_t last = 0;
    const size_t range = std::min(request.find("Range:"), request.size());
    std::sscanf(request.c_str() + range, "Range: bytes=%zu-%zu", &first, &last);
    const std::string body = status == 206 ? bytes_.substr(first, last + 1 - first) : bytes_;
    return fmt::format(
        "HTTP/1.1 {} -\r\nConnection: close\r\nLocation: /elsewhere\r\nContent-Length: {}\r\n"
        "ETag: \"only\"\r\nContent-Range: bytes {}-{}/{}\r\n\r\n{}",
        status.load(), body.size(), first, first + body.size() - 1, bytes_.size(), body);
  }

  std::string bytes_;
  asio::io_context io_;
  tcp::acceptor acceptor_{io_, {asio::ip::address_v4::loopback(), 0}};
  std::string url_ = fmt::format("http://127.0.0.1:{}", acceptor_.local_endpoint().port());
  std::mutex mutex_;
  std::vector<std::string> requests_;
  std::thread thread_;
};

class Untrusted : public RasterTest {
 protected:
  const RasterOptions untrusted{.untrusted = true};
  const Grid values = pattern(700, 700);
};

TEST_F(Untrusted, OnlyTheNamedObjectIsAskedFor) {
  WebServer server(save({.values = values, .options = {"TILED=YES"}}));
  EXPECT_TRUE(codes_of(server.url() + "/a.tif?v=1", untrusted) == values);
  EXPECT_THAT(server.requests(), Each(StartsWith("GET /a.tif?v=1 ")));
}

TEST_F(Untrusted, S3RequestsGoSignedToTheConfiguredEndpoint) {
  WebServer server(save({}));
  EXPECT_THAT(trouble_with("s3://b/a.tif", untrusted), IsError(Problem::bad_input, "endpoint"));
  const S3Sources s3{
      {.location = "s3://", .endpoint = server.url(), .access_key = "key", .secret_key = "secret"}};
  EXPECT_EQ(codes_of("s3://b/a b.tif", {.untrusted = true, .s3 = s3}), Sample().values);
  EXPECT_THAT(server.requests(), Each(AllOf(StartsWith("GET /b/a%20b."), HasSubstr("=key/"))));
}

TEST_F(Untrusted, NothingLeadsToAnotherFile) {
  const auto secret = save({}, "secret.tif");
  EXPECT_THAT(trouble_with(secret, untrusted), IsError(Problem::bad_input, "not a URL"));

  WebServer vrt(save({.driver = "VRT"}, "m.vrt"));
  EXPECT_THAT(trouble_with(vrt.url(), untrusted), IsError(Problem::bad_input, "GeoTIFF"));

  save({});
  {
    const Dataset file(GDAL(GDALOpen)(path_of("map.tif").c_str(), GA_Update));
    const std::string elsewhere = "/vsicurl/" + vrt.url() + "/overviews.tif";
    GDAL(GDALSetMetadataItem)(file.get(), "OVERVIEW_FILE", elsewhere.c_str(), "OVERVIEWS");
  }
  WebServer hostile(path_of("map.tif"));
  EXPECT_THAT(trouble_with(hostile.url(), untrusted), IsError(Problem::bad_input, "overviews"));
  EXPECT_THAT(vrt.requests(), Each(StartsWith("GET / ")));

  hostile.status = 302;
  EXPECT_THAT(trouble_with(hostile.url(), untrusted), IsError(Problem::bad_input, "redirects"));
  EXPECT_THAT(hostile.requests(), Each(StartsWith("GET / ")));
}

// An upload's manifest may hold any text as the map's CRS.
TEST_F(Untrusted, AMapsCrsIsNeverTakenForAUrlOrAFile) {
  const std::string file = save_text(wkt_of(crs_from("EPSG:3035").get()), "secret.wkt");
  WebServer server(file);
  const Region square{"square", {{{{10, 50}, {11, 50}, {11, 51}, {10, 50}}}}};
  for (const std::string& text : {server.url() + "/crs", file}) {
    const MapInfo map{.shape = {2, 2}, .crs_wkt = text};
    EXPECT_FALSE(reproject({"EPSG:4326", {square}}, map)) << text;
    EXPECT_FALSE(geo_tags_of(map, map.rect())) << text;
  }
  EXPECT_THAT(server.requests(), testing::IsEmpty());
}

// Says whether anything in this process or another has opened a file.
class OpenWatch {
 public:
  explicit OpenWatch(const std::string& path) { inotify_add_watch(fd_, path.c_str(), IN_OPEN); }
  ~OpenWatch() { close(fd_); }

  [[nodiscard]] bool was_opened() const {
    std::array<char, 4096> events{};
    return read(fd_, events.data(), events.size()) > 0;
  }

 private:
  int fd_ = inotify_init1(IN_NONBLOCK);
};

std::string with_extension(const std::string& proj) {
  return R"(PROJCS["x",GEOGCS["g",DATUM["d",SPHEROID["s",6378137,298.257223563]],PRIMEM["p",0],)"
         R"(UNIT["degree",0.0174532925199433]],PROJECTION["custom_proj4"],UNIT["metre",1],)"
         R"(EXTENSION["PROJ4",")" +
         proj + R"("]])";
}

std::vector<std::string> crss_that_name(const std::string& file) {
  const std::string geographic =
      R"(GEOGCRS["g",DATUM["d",ELLIPSOID["s",6378137,298.257223563]],CS[ellipsoidal,2],)"
      R"(AXIS["lon",east],AXIS["lat",north],ANGLEUNIT["degree",0.0174532925199433])";
  const auto with_method = [](const std::string& method) {
    return R"(PROJCRS["x",BASEGEOGCRS["g",DATUM["d",ELLIPSOID["s",6378137,298.257223563]]],)"
           R"(CONVERSION["c",METHOD[")" +
           method + R"("]],CS[Cartesian,2],AXIS["e",east],AXIS["n",north],LENGTHUNIT["metre",1]])";
  };
  return {with_extension("+init=" + file + ":k"),
          with_extension("init ; = " + file + ":k"),
          with_extension("+proj=tinshift +file=" + file),
          with_extension("+proj=merc +nadgrids=" + file),
          with_extension("+proj=merc +nadgrids=@null," + file),
          with_extension("+proj=merc +nadgrids=@null ," + file),
          with_extension("+proj=merc +nadgrids=@null+," + file),
          with_extension("+proj=merc +nadgrids=@null +," + file),
          with_extension(R"(+proj=merc +x=";nadgrids=@null"],)" + file),
          with_extension("+proj=merc +geoidgrids=" + file),
          with_method("PROJ hgridshift grids=" + file),
          with_method("PROJ defmodel model=" + file),
          with_method("PROJ-based operation method: +proj=deformation +dt=1 +xy_grids=" + file),
          geographic + R"(,REMARK["PROJ CRS string: +init=)" + file + R"(:k"]])",
          R"(GEOGCS["g",DATUM["d",SPHEROID["s",6378137,298.257223563],EXTENSION["PROJ4_GRIDS",")" +
              file + R"("]],PRIMEM["p",0],UNIT["degree",0.0174532925199433]])",
          "BOUNDCRS[SOURCECRS[" + geographic + "]],TARGETCRS[" +
              wkt_of(crs_from("EPSG:4326").get()) +
              R"(],ABRIDGEDTRANSFORMATION["t",METHOD["NTv2",ID["EPSG",9615]],)"
              R"(PARAMETERFILE["Latitude and longitude difference file",")" +
              file + R"("]]])"};
}

TEST_F(Untrusted, NoCrsMakesProjOpenAFile) {
  const std::string file = save_text("secret", "secret.txt");
  const OpenWatch watch(file);
  const Region square{"square", {{{{10, 50}, {11, 50}, {11, 51}, {10, 50}}}}};
  for (const std::string& text : crss_that_name(file)) {
    const MapInfo map{.shape = {2, 2}, .crs_wkt = text};
    const MapInfo honest{.shape = {2, 2}, .crs_wkt = "EPSG:4326"};
    EXPECT_THAT(reproject({"EPSG:4326", {square}}, map).error(),
                IsError(Problem::bad_input, "a file"));
    EXPECT_THAT(reproject({text, {square}}, honest).error(), IsError(Problem::bad_input, "a file"));
    EXPECT_TRUE(reproject({"", {square}}, map));
    EXPECT_FALSE(geo_tags_of(map, map.rect()));
    EXPECT_FALSE(watch.was_opened()) << text;
  }
  EXPECT_TRUE(crs_from(with_extension("+proj=sinu +R=6371007.181 +nadgrids=@null +wktext")));
  EXPECT_TRUE(crs_from(with_extension("+proj=sinu +R=6371007.181 +nadgrids=@null")));
}

// GDAL joins an authority and its code with a colon, and takes that for a URL or a file's name.
TEST_F(Untrusted, NoAuthorityOfACrsIsFetchedOrOpened) {
  const std::string file = save_text("secret", "secret:1");
  const OpenWatch watch(file);
  WebServer server(save({}));
  const std::string address = server.url().substr(5) + "/crs";
  const Region square{"square", {{{{10, 50}, {11, 50}, {11, 51}, {10, 50}}}}};
  for (const auto& [name, code] : {std::pair{std::string("http"), address},
                                   {"/vsicurl/http", address},
                                   {path_of("secret"), "1"}}) {
    const std::string authority = fmt::format(R"(,AUTHORITY["{}","{}"])", name, code);
    const auto mercator = [](const std::string& of_base, const std::string& own) {
      return R"(PROJCS["x",GEOGCS["g",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],)"
             R"(PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433])" +
             of_base + R"(],PROJECTION["Mercator_1SP"],UNIT["metre",1])" + own + "]";
    };
    for (const std::string& text : {mercator(authority, ""), mercator("", authority)}) {
      const MapInfo map = describe_grid({2, 2}, {1e6, 30, 0, 6e6, 0, -30}, text).map;
      EXPECT_TRUE(map.cell.known);
      EXPECT_TRUE(reproject({"EPSG:4326", {square}}, map));
      EXPECT_TRUE(reproject({text, {square}}, {.shape = {2, 2}, .crs_wkt = "EPSG:4326"}));
    }
  }
  EXPECT_THAT(server.requests(), testing::IsEmpty());
  EXPECT_FALSE(watch.was_opened());
}

// This stands behind every check of a CRS's text, in case GDAL has another way to be led astray.
TEST(ConfinedGdal, OpensNoFileAndContactsNoHost) {
  const auto count_breaches = [] {
    confine_gdal();
    if (!load_gdal()) return 100;
    const std::string file = "/proc/self/status";
    WebServer server(file);
    int breaches = 0;
    for (const std::string& name :
         {file, "/vsisubfile/0_9," + file, server.url(), "/vsicurl/" + server.url(),
          "/vsicurl?url=" + server.url(), "/vsicurl_streaming/" + server.url()}) {
      const Crs crs(GDAL(OSRNewSpatialReference)(nullptr));
      GDAL(OSRSetFromUserInput)(crs.get(), name.c_str());
      breaches += GDAL(VSIFOpenL)(name.c_str(), "rb") == nullptr ? 0 : 1;
    }
    return breaches + static_cast<int>(server.requests().size());
  };
  // GDAL is configured once, so this needs a fresh process.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(std::_Exit(count_breaches()), testing::ExitedWithCode(0), "");
}

// Stores a classic TIFF's citations as 16-bit numbers, which libtiff turns back into the same text.
std::string with_disguised_citations(std::string tiff) {
  struct Entry {
    uint16_t tag, type;
    uint32_t count, offset;
  } entry{};
  const size_t at = tiff.rfind(std::string("\xb1\x87\x02\x00", 4));  // GeoAsciiParams, as ASCII.
  std::memcpy(&entry, &tiff.at(at), sizeof entry);
  const std::string text = tiff.substr(entry.offset, entry.count);
  tiff.replace(entry.offset, entry.count, entry.count, ' ');
  entry.type = 3;
  entry.offset = tiff.size();
  std::memcpy(&tiff.at(at), &entry, sizeof entry);
  for (const char c : text) tiff += {c, '\0'};
  return tiff;
}

TEST_F(Untrusted, AGeoTiffsCitationMayNotNameAFile) {
  const std::string file = save_text("secret", "secret.txt");
  const std::string wkt = with_extension("+init=" + file + ":k");
  {
    // GDAL cites a CRS for which GeoTIFF has no keys. Its text is then overwritten.
    const Dataset map(GDAL(GDALOpen)(save({}).c_str(), GA_Update));
    GDAL(GDALSetSpatialRef)(map.get(), crs_from("ESRI:54009").get());
  }
  std::string bytes = bytes_of(path_of("map.tif"));
  const size_t citation = bytes.rfind("ESRI PE String = PROJCS");
  ASSERT_NE(citation, bytes.npos);
  bytes.replace(bytes.find("PROJCS", citation), wkt.size() + 1, wkt + "|");
  for (const std::string& hostile : {bytes, with_disguised_citations(bytes)}) {
    WebServer server(save_text(hostile, "hostile.tif"));
    const OpenWatch watch(file);
    EXPECT_THAT(trouble_with(server.url(), untrusted), IsError(Problem::bad_input, "names a file"));
    EXPECT_FALSE(watch.was_opened());
  }
}

TEST_F(Untrusted, SideFilesAreReadOrRefused) {
  const std::string url = "file://" + save({});
  RasterOptions options{.untrusted = true, .allowed_folder = "file://" + path_of("")};
  const auto write_notes = [&](const std::string& notes) {
    save_text("<PAMDataset>" + notes + "</PAMDataset>", "map.tif.aux.xml");
  };
  write_notes(R"(<PAMRasterBand band="1"><NoDataValue>4</NoDataValue></PAMRasterBand>)");
  EXPECT_EQ(codes_of(url, options), (Grid{{1, 2}, {3, no_data}}));

  const std::string secret = save_text("secret", "secret.txt");
  const OpenWatch watch(secret);
  for (const std::string& notes :
       {"<SRS>" + secret + "</SRS>", "<SRS>" + with_extension("+init=" + secret + ":k") + "</SRS>",
        R"(<Metadata domain="OVERVIEWS"><MDI key="OVERVIEW_FILE">)" + secret +
            "</MDI></Metadata>"}) {
    write_notes(notes);
    EXPECT_THAT(trouble_with(url, options), IsError(Problem::bad_input, "names a"));
  }
  write_notes("");
  save_text(R"(<VRTDataset rasterXSize="1" rasterYSize="1"><SRS>)" + secret + "</SRS></VRTDataset>",
            "map.tif.ovr");
  save_text("", "map.tif.msk");
  EXPECT_THAT(trouble_with(url, options), IsError(Problem::bad_input, "map.tif.msk"));
  options.nodata = no_data;
  EXPECT_EQ(codes_of(url, options), Sample().values);
  EXPECT_FALSE(watch.was_opened());
}

// A job's reason is shown to whoever has its id, and is logged.
TEST_F(Untrusted, NoSentenceRepeatsAUrlsSignature) {
  WebServer server(save({}));
  for (const int status : {404, 503}) {
    server.status = status;
    EXPECT_THAT(trouble_with(server.url() + "/a.tif?signature=secret", untrusted).message,
                AllOf(HasSubstr("/a.tif"), Not(HasSubstr("secret"))));
  }
}

// A control node opens it, to plan the import.
TEST_F(Untrusted, OpeningTakesNoMemoryForTheRowsThatAFileClaims) {
  const char* const options[] = {"TILED=YES",     "BLOCKXSIZE=32768", "BLOCKYSIZE=32768",
                                 "SPARSE_OK=YES", "BIGTIFF=YES",      nullptr};
  Dataset(GDAL(GDALCreate)(GDAL(GDALGetDriverByName)("GTiff"), path_of("vast.tif").c_str(), 1 << 23,
                           1 << 27, 1, GDT_Byte, options))
      .reset();
  WebServer server(path_of("vast.tif"));
  EXPECT_EQ(opened(server.url(), untrusted)->info().shape, (Shape{1 << 23, 1 << 27}));
}

TEST_F(Untrusted, TroubleThatMayPassIsToldApartAndNotRemembered) {
  WebServer server(save({.values = values}));
  for (const auto& [status, problem] : {std::pair{404, Problem::bad_input},
                                        {200, Problem::bad_input},
                                        {503, Problem::unavailable}}) {
    server.status = status;
    EXPECT_THAT(trouble_with(server.url(), untrusted), IsError(problem, "the server"));
  }
  server.status = 206;
  const auto source = opened(server.url(), untrusted);
  server.status = 503;
  Cells cells;
  EXPECT_THAT(source->read({0, 0, 700, 700}, cells).error(), IsError(Problem::unavailable, "503"));
  server.status = 206;
  EXPECT_TRUE(codes_of(*source, {0, 0, 700, 700}) == values);
  EXPECT_THAT(trouble_with("http://127.0.0.1:1/", untrusted), IsError(Problem::unavailable, ""));
}

// libtiff reads the table of blocks piece by piece, and remembers an offset that it could not read
// as 0, which means that the block was left out of a sparse file.
TEST_F(Untrusted, AnOutageWhileTheTableOfBlocksIsReadLeavesNoHole) {
  const Grid tall = pattern(256, 16384);
  WebServer server(save(
      {.values = tall, .options = {"TILED=YES", "BLOCKXSIZE=16", "BLOCKYSIZE=16", "BIGTIFF=YES"}}));
  const auto source = opened(server.url(), untrusted);
  const Rect last_row{0, 16383, 256, 1};
  server.status = 503;
  EXPECT_EQ(source->uniform_code(last_row), std::nullopt);
  server.status = 206;
  EXPECT_EQ(source->uniform_code(last_row), std::nullopt);
  EXPECT_TRUE(codes_of(*source, last_row) == Grid{tall.back()});
}

}  // namespace
}  // namespace patchcensus
