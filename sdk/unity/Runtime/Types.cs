// The plain data of surefoot.h, in the same order and layout.

using System;
using System.Runtime.InteropServices;

namespace Surefoot
{
    /// <summary>How a call went. Errors are negative.</summary>
    public enum Result : int
    {
        /// <summary>Done.</summary>
        Ok = 0,
        /// <summary>There is no such thing yet, or none is due. This is not an error.</summary>
        Nothing = 1,
        /// <summary>A pointer is null.</summary>
        Null = -1,
        /// <summary>A buffer is not the size of the game's state or input, or is too small for a datagram.</summary>
        BadSize = -2,
        /// <summary>The text is not a connect token, or is for another player or world than the last one.</summary>
        BadToken = -3,
        /// <summary>The rules are for another version of this header, lack a callback, or have a bad size.</summary>
        BadRules = -4,
        /// <summary>An address is neither IPv4 nor IPv6, or its text is not ip:port.</summary>
        BadAddress = -5,
        /// <summary>The datagram was malformed or forged, and is ignored. Anyone can send one: play on.</summary>
        Rejected = -6,
        /// <summary>The operating system refused a socket, or random bytes.</summary>
        System = -7,
        /// <summary>The library has a bug. Dispose of the client: nothing else will work on it.</summary>
        Panicked = -8,
        /// <summary>The game cannot build its world from the file that it was given.</summary>
        BadWorld = -9,
    }

    /// <summary>How a client is doing.</summary>
    public enum Status : uint
    {
        /// <summary>It has no state yet.</summary>
        Joining,
        /// <summary>States are arriving.</summary>
        Playing,
        /// <summary>Its server is silent. It predicts on while it looks for the new one.</summary>
        Searching,
        /// <summary>Its last login was refused.</summary>
        Refused,
        /// <summary>It has stopped for good.</summary>
        Ended,
    }

    /// <summary>Why a login was refused, or a client ended.</summary>
    public enum Reason : uint
    {
        /// <summary>Neither has happened.</summary>
        None,
        /// <summary>The cluster is full.</summary>
        Full,
        /// <summary>The token has expired.</summary>
        Expired,
        /// <summary>A newer token has been used, or the player was kicked.</summary>
        Superseded,
        /// <summary>The token is not this cluster's.</summary>
        BadToken,
        /// <summary>The cluster speaks another version of the protocol.</summary>
        WrongProtocol,
        /// <summary>The cluster runs another game, or another version of it.</summary>
        WrongGame,
        /// <summary>The client was disposed.</summary>
        Left,
        /// <summary>The player logged in somewhere else.</summary>
        Replaced,
        /// <summary>The studio kicked the player.</summary>
        Kicked,
        /// <summary>The cluster's states, inputs or commands have another size.</summary>
        WrongLayout,
        /// <summary>The cluster has loaded another world.</summary>
        WrongWorld,
        /// <summary>The cluster's rules move a player differently.</summary>
        WrongRules,
        /// <summary>The token was issued in the future, by the server's clock.</summary>
        NotYetValid,
        /// <summary>The game's code failed on this player at the server. An operator must release the player.</summary>
        Quarantined,
        /// <summary>The world is closed for a patch. The client goes on trying.</summary>
        Patching,
    }

    /// <summary>A point in millimetres, with y up.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct Millimetres
    {
        public double X, Y, Z;
    }

    /// <summary>What a game needs to know of its client in each frame.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct View
    {
        public Status Status;
        /// <summary>Why, if it is refused or has ended.</summary>
        public Reason Reason;
        /// <summary>The tick after every input so far. It never falls.</summary>
        public ulong PredictedTick;
        /// <summary>The tick of the newest state that the cluster has saved.</summary>
        public ulong ConfirmedTick;
        /// <summary>Where to draw the player: the prediction, with recent corrections eased in.</summary>
        public Millimetres Position;
        /// <summary>From an input to the state that confirms it, smoothed. 0 until it is known.</summary>
        public ulong RoundTripNanoseconds;
        /// <summary>How many saved states have changed the prediction.</summary>
        public ulong Corrections;
        /// <summary>Rises when an operator has accepted a loss, or restored a backup or disks. Tell the player.</summary>
        public uint ProgressLosses;
        // A C# bool would be marshalled as four bytes.
        byte hasState, needsToken, needsUpdate;
        /// <summary>How fast the player's time passes, from 2 to 100 percent of real time. It is below 100 only while the cluster is overloaded. Tell the player.</summary>
        public byte TimePercent;

        /// <summary>Whether there is a state yet. Until then, the ticks and the position are 0.</summary>
        public bool HasState => hasState != 0;
        /// <summary>Whether to fetch a fresh token: the last has been refused for good, or has brought no state for 10 s. In that case the client goes on trying meanwhile.</summary>
        public bool NeedsToken => needsToken != 0;
        /// <summary>Whether the cluster has other rules, another world or another protocol, as after a patch.</summary>
        public bool NeedsUpdate => needsUpdate != 0;
    }

    /// <summary>Another player or a figure, as it should be drawn now.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct Neighbour
    {
        /// <summary>The player's ID, or the figure's.</summary>
        public ulong Session;
        /// <summary>The moment that is drawn, in the low 32 bits of that player's own ticks.</summary>
        public double Tick;
        /// <summary>On the line between two of its saved positions.</summary>
        public Millimetres Position;
        /// <summary>The 8 bytes of the game's appearance, with the first as the lowest.</summary>
        public ulong Appearance;
    }

    /// <summary>A player whom this one can touch.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct NearBody
    {
        /// <summary>The length of a direction.</summary>
        public const long One = 16384;

        /// <summary>Who it is.</summary>
        public ulong Session;
        /// <summary>The world's time in the saved state that tells of it.</summary>
        public ulong SavedTime;
        /// <summary>Where that state has it.</summary>
        public long SavedXMm, SavedYMm, SavedZMm;
        /// <summary>In a tick.</summary>
        public short VelocityXMm, VelocityYMm, VelocityZMm;
        ushort data0, data1, data2;
        /// <summary>Where the last step took it to be.</summary>
        public long XMm, YMm, ZMm;
        /// <summary>The room between the two on the ground. It is negative if they overlap.</summary>
        public long GapMm;
        /// <summary>The way from it to this player, with a length of <see cref="One"/>.</summary>
        public long AwayX, AwayZ;
        byte isLevel;

        /// <summary>The six bytes of the game's body, with the first as the lowest.</summary>
        public ulong Data => data0 | (ulong)data1 << 16 | (ulong)data2 << 32;
        /// <summary>Whether the two are level enough to touch.</summary>
        public bool IsLevel => isLevel != 0;
    }

    /// <summary>The library refused a call.</summary>
    public sealed class SurefootException : Exception
    {
        public Result Result { get; }

        internal SurefootException(Result result) : base(Marshal.PtrToStringAnsi(Native.surefoot_result_text(result)))
        {
            Result = result;
        }
    }
}
