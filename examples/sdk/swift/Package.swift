// swift-tools-version: 6.0
import PackageDescription

let package = Package(
    name: "App",
    platforms: [.iOS(.v15)],
    dependencies: [.package(path: "../TallySdk")],  // from tally-sdk-swift-VERSION.tar.gz
    targets: [.executableTarget(name: "App", dependencies: ["TallySdk"], path: ".")]
)
