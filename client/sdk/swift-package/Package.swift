// swift-tools-version: 6.0
import PackageDescription

#if os(Linux)
let core = Target.systemLibrary(name: "TallySdkFFI", path: "Linux")
let folder = Context.packageDirectory + "/Linux"
let linking: [LinkerSetting] = [.linkedLibrary("tally_sdk"), .unsafeFlags(["-L", folder, "-Xlinker", "-rpath", "-Xlinker", folder])]
#else
let core = Target.binaryTarget(name: "TallySdkFFI", path: "TallySdkFFI.xcframework")
let linking: [LinkerSetting] = []
#endif

let package = Package(
    name: "TallySdk",
    platforms: [.iOS(.v15)],
    products: [.library(name: "TallySdk", targets: ["TallySdk"])],
    targets: [
        core,
        .target(name: "TallySdk", dependencies: ["TallySdkFFI"], resources: [.copy("PrivacyInfo.xcprivacy")], linkerSettings: linking),
    ]
)
