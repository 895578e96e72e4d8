// Plays Puck through the Unity package, with no Unity: `SUREFOOT_TOKEN=... mono Play.exe SECONDS`.

using System;
using System.Diagnostics;
using System.Linq;
using System.Runtime.InteropServices;
using System.Threading;
using Surefoot;

static class Play
{
    [DllImport("surefoot")]
    static extern IntPtr puck_game();

    [StructLayout(LayoutKind.Sequential)]
    struct StateOfArrays
    {
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = 51)] public int[] Words;
    }

    [StructLayout(LayoutKind.Sequential)]
    struct InputOfArrays
    {
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = 8)] public byte[] Bytes;
    }

    static void Main(string[] arguments)
    {
        var token = Environment.GetEnvironmentVariable("SUREFOOT_TOKEN");
        var views = Environment.GetEnvironmentVariable("SUREFOOT_VIEWS").Split(',');
        ExpectRefusal(Result.BadToken, () => Puck.Connect("junk", views));
        ExpectRefusal(Result.BadAddress, () => Puck.Connect(token, new[] { "nowhere" }));

        using (var client = Puck.Connect(token, views))
        {
            Expect(client.Predicted == null, "there is no state before the first frame");
            client.SetViewRate(5);
            var clock = Stopwatch.StartNew();
            var view = new View();
            long confirmedAt = 0, longestPause = 0;
            for (long now = 0; now < 1000 * long.Parse(arguments[0]); now = clock.ElapsedMilliseconds)
            {
                ulong confirmed = view.ConfirmedTick;
                view = client.Frame(new Puck.Input { Direction = (byte)(now / 16), Thrust = 255 });
                longestPause = Math.Max(longestPause, now - confirmedAt);
                if (view.ConfirmedTick > confirmed) confirmedAt = now;
                // The library must keep no address in the managed heap.
                if (view.PredictedTick % 64 == 0) GC.Collect();
                Thread.Sleep(16);
            }
            // Each of these reads a struct's last fields, so it also checks the layout.
            Expect(view.HasState && !view.NeedsToken && view.Reason == Reason.None, "it is playing");
            Expect(client.Predicted.Value.Z == view.Position.Z && client.Confirmed.HasValue, "the state is where the view says");
            Expect(client.Neighbours.All(it => it.Tick > 0 && Math.Abs(it.Position.Z) <= 30000 && it.Appearance == 0), "neighbours are on the rink");
            Expect(client.Neighbours.Any(it => it.Position.X != 0 || it.Position.Z != 0), "neighbours have left the centre");
            var outfit = Enumerable.Repeat((byte)1, 24).ToArray();
            Expect(client.Neighbours.All(it => client.TryGetOutfit(it.Session, outfit) && outfit.All(part => part == 0)), "Puck has no outfits");
            var guessed = new double[3];
            Expect(client.Neighbours.All(it => client.TryGetGuessedMm(it.Session, guessed)) && !client.TryGetGuessedMm(ulong.MaxValue, guessed), "only neighbours have guesses");
            Expect(!client.TryGetOutfit(ulong.MaxValue, outfit), "a stranger has none at all");
            Expect(client.Figures.All(it => it.Session == 9 && it.Position.Z == -2500 && it.Appearance == 0x201), "the figure is as it was streamed");
            Console.WriteLine($"tick {view.ConfirmedTick}, corrections {view.Corrections}, longest pause {longestPause} ms, neighbours {client.Neighbours.Count}, figures {client.Figures.Count}");
        }
        PlayWithMarshalledArrays(token, views);
    }

    /// <summary>It turns round twice, which no reference that was sent in place of its array would do.</summary>
    static void PlayWithMarshalledArrays(string token, string[] views)
    {
        using (var game = Game.FromExport(puck_game()))
        using (var client = new Client<StateOfArrays, InputOfArrays>(game, token, views))
        {
            var clock = Stopwatch.StartNew();
            foreach (int sign in new[] { 1, -1, 1, -1 })
            {
                var input = new InputOfArrays { Bytes = new byte[] { (byte)(64 - 64 * sign), 255, 0, 0, 0, 0, 0, 0 } };
                while (!client.Frame(input).HasState || client.Predicted.Value.Words[2] * sign <= 0)
                {
                    Expect(clock.ElapsedMilliseconds < 30000, "the puck obeys a marshalled input");
                    Thread.Sleep(16);
                }
                Expect(client.Frame(input).Position.Z == client.Predicted.Value.Words[1], "a marshalled state is where the view says");
            }

            // Its last push was backwards. A null array pushes nowhere, so it must stop.
            while (!client.Frame(new InputOfArrays()).HasState || client.Predicted.Value.Words[2] != 0)
            {
                Expect(clock.ElapsedMilliseconds < 60000, "a null array is one of zeros");
                Thread.Sleep(16);
            }
            try { client.Frame(new InputOfArrays { Bytes = new byte[7] }); }
            catch (ArgumentException) { return; }
            Expect(false, "an array of the wrong length is refused");
        }
    }

    static void Expect(bool isSo, string what)
    {
        if (!isSo) throw new Exception("expected that " + what);
    }

    static void ExpectRefusal(Result result, Action call)
    {
        try { call(); }
        catch (SurefootException error) when (error.Result == result) { return; }
        throw new Exception("expected " + result);
    }
}
